#include "input/tables/iceberg/iceberg_metadata.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <utility>

#include "common/canonical_json.h"
#include "common/error.h"
#include "input/tables/table_snapshot.h"
#include "model/reader_rules.h"

namespace exactsplit {
namespace {

using nlohmann::json;

constexpr int64_t kMaxFormatVersion = 3;
constexpr int64_t kNoSnapshotId = -1;
constexpr int64_t kFirstPartitionFieldId = 1000;

// A selected snapshot or schema that the metadata lacks.
struct ExpiredSnapshotError : Error {
  explicit ExpiredSnapshotError(const std::string& reason) : Error(ErrorKind::kRefused, reason) {}
};

// Returns null if the member is absent or null.
const json* find_member(const json& object, const char* key) {
  const auto member = object.find(key);
  return member == object.end() || member->is_null() ? nullptr : &*member;
}

std::optional<int64_t> find_integer(const json& object, const char* key) {
  const json* member = find_member(object, key);
  if (member == nullptr) return std::nullopt;
  if (!member->is_number_integer()) throw_refused("{} is a {}, expected an integer", key, member->type_name());
  return member->get<int64_t>();
}

int64_t get_integer(const json& object, const char* key) {
  if (const std::optional<int64_t> value = find_integer(object, key)) return *value;
  throw_refused("the metadata lacks the key {:?}", key);
}

const json::array_t& list_elements(const json& object, const char* key) {
  static const json::array_t no_elements;
  const json* member = find_member(object, key);
  return member == nullptr ? no_elements : member->get_ref<const json::array_t&>();
}

const json* find_element(const json& object, const char* list_key, const char* id_key, int64_t id) {
  for (const json& element : list_elements(object, list_key)) {
    if (find_integer(element, id_key) == id) return &element;
  }
  return nullptr;
}

const json* find_snapshot(const json& document, int64_t id) {
  return find_element(document, "snapshots", "snapshot-id", id);
}

std::string get_property(const json& document, const char* key) {
  const json* properties = find_member(document, "properties");
  return properties == nullptr ? "" : properties->value(key, "");
}

// Returns whether `next_entry` of snapshot-log is the commit of a child of the snapshot of `entry`.
bool is_followed_by_child(const json& document, const json& entry, const json& next_entry) {
  const json* next = find_snapshot(document, get_integer(next_entry, "snapshot-id"));
  return next != nullptr && find_integer(*next, "parent-snapshot-id") == get_integer(entry, "snapshot-id") &&
         get_integer(*next, "timestamp-ms") == get_integer(next_entry, "timestamp-ms");
}

// Returns whether the metadata file that was written at `begin_ms` was still the last one at `end_ms`.
bool is_metadata_unchanged(const json& document, int64_t begin_ms, int64_t end_ms) {
  std::set<int64_t> update_times = {get_integer(document, "last-updated-ms")};
  for (const json& entry : list_elements(document, "metadata-log"))
    update_times.insert(get_integer(entry, "timestamp-ms"));
  const auto later_time = update_times.upper_bound(end_ms);
  return later_time != update_times.begin() && *std::prev(later_time) == begin_ms;
}

// Sequence numbers count the snapshots from format version 2 on.
bool retains_all_snapshots(const json& document) {
  int64_t last_number = find_integer(document, "last-sequence-number").value_or(0);
  for (const json& snapshot : list_elements(document, "snapshots")) {
    const int64_t number = find_integer(snapshot, "sequence-number").value_or(0);
    if (number <= 0) return false;
    last_number = std::max(last_number, number);
  }
  return last_number == std::ssize(list_elements(document, "snapshots"));
}

// Some writers remove the entries of an expired snapshot from the middle of snapshot-log. So an entry's snapshot counts
// as current until the next entry only with evidence that none was between them.
int64_t find_snapshot_id_at(const json& document, int64_t time_ms) {
  const json::array_t& log = list_elements(document, "snapshot-log");
  for (size_t index = log.size(); index-- > 0;) {
    const int64_t entry_time_ms = get_integer(log[index], "timestamp-ms");
    if (entry_time_ms > time_ms) continue;
    if (entry_time_ms < time_ms && index + 1 < log.size() &&
        !is_followed_by_child(document, log[index], log[index + 1]) &&
        !is_metadata_unchanged(document, entry_time_ms, time_ms) && !retains_all_snapshots(document)) {
      throw ExpiredSnapshotError("snapshot-log may have a gap at that time");
    }
    return get_integer(log[index], "snapshot-id");
  }
  throw ExpiredSnapshotError("snapshot-log has no entry until that time");
}

// Returns null for a table without a current snapshot.
const json* select_snapshot(const json& document, const SnapshotSelector& selector, std::optional<int64_t> time_ms) {
  if (selector.version) {
    throw_refused(R"(input.snapshot has the key "version", expected "id" or "time" for an Iceberg table)");
  }
  int64_t id = selector.id.value_or(find_integer(document, "current-snapshot-id").value_or(kNoSnapshotId));
  if (time_ms) id = find_snapshot_id_at(document, *time_ms);
  if (!selector.is_set() && id == kNoSnapshotId) return nullptr;
  const json* snapshot = find_snapshot(document, id);
  if (snapshot == nullptr) throw ExpiredSnapshotError(fmt::format("the metadata has no snapshot-id={}", id));
  if (find_member(*snapshot, "key-id") != nullptr) throw_refused("table encryption is not supported");
  return snapshot;
}

// Format version 1 may have only the key "schema".
int64_t get_current_schema_id(const json& document) {
  if (const std::optional<int64_t> id = find_integer(document, "current-schema-id")) return *id;
  return find_integer(document.at("schema"), "schema-id").value_or(0);
}

const json& get_schema(const json& document, int64_t id) {
  if (const json* schema = find_element(document, "schemas", "schema-id", id)) return *schema;
  if (document.contains("schema") && id == get_current_schema_id(document)) return document.at("schema");
  throw ExpiredSnapshotError(fmt::format("the metadata has no schema-id={}", id));
}

using NameMapping = std::map<int64_t, std::vector<std::string>>;  // By field id.

NameMapping parse_name_mapping(const json& document) {
  NameMapping names_by_id;
  const std::string text = get_property(document, "schema.name-mapping.default");
  if (text.empty()) return names_by_id;
  const json mapping = json::parse(text);
  for (const json& field : mapping.get_ref<const json::array_t&>()) {
    const std::optional<int64_t> id = find_integer(field, "field-id");
    if (!id) continue;
    for (const json& name : list_elements(field, "names")) names_by_id[*id].push_back(name.get<std::string>());
  }
  return names_by_id;
}

// A table has one name mapping, in which writers move a name to the field that has it last. Gives each name that a
// schema after `schema_id` has moved back to the field that had it until then.
void restore_moved_names(const json& document, int64_t schema_id, NameMapping& names_by_id) {
  std::map<int64_t, const json*> schemas_by_id;
  for (const json& schema : list_elements(document, "schemas"))
    schemas_by_id[find_integer(schema, "schema-id").value_or(0)] = &schema;
  std::map<std::string, int64_t> earlier_ids_by_name;
  for (const auto& [other_schema_id, schema] : schemas_by_id) {
    for (const json& field : list_elements(*schema, "fields")) {
      const auto name = field.at("name").get<std::string>();
      const int64_t id = get_integer(field, "id");
      if (other_schema_id <= schema_id) earlier_ids_by_name[name] = id;
      const auto earlier = earlier_ids_by_name.find(name);
      if (other_schema_id <= schema_id || earlier == earlier_ids_by_name.end() || earlier->second == id) continue;
      std::vector<std::string>& earlier_names = names_by_id[earlier->second];
      if (std::erase(names_by_id[id], name) > 0 && std::ranges::count(earlier_names, name) == 0)
        earlier_names.push_back(name);
    }
  }
}

// Returns the partition field that the identity transform of each column gives, by the column's id.
std::map<int64_t, IcebergPartitionField> add_columns(const json& schema, NameMapping names_by_id,
                                                     std::vector<TableColumn>& columns) {
  std::map<int64_t, IcebergPartitionField> identities;
  std::set<std::string> names;
  for (const json& field : list_elements(schema, "fields")) {
    const int64_t id = get_integer(field, "id");
    IcebergType type = parse_iceberg_type(field.at("type"));
    const json* initial_default = find_member(field, "initial-default");
    const auto default_value =
        initial_default == nullptr ? TableValue() : convert_default_value(*initial_default, type);
    if (!default_value) type = {};  // The column is then refused only if it is used.
    TableColumn column{.name = field.at("name").get<std::string>(),
                       .type = type.value_type,
                       .field_id = static_cast<int32_t>(id),
                       .stored_names = names_by_id[id],
                       .default_value = default_value.value_or(TableValue()),
                       .is_uuid = type.encoding == IcebergType::Encoding::kUuid};
    const IcebergPartitionField identity{.column_index = static_cast<uint32_t>(columns.size()), .type = type};
    if (column.field_id != id || !identities.emplace(id, identity).second || !names.insert(column.name).second) {
      throw_refused("the column {} with id={} repeats a name or an id, or its id exceeds 32 bits",
                    quote_text(column.name), id);
    }
    columns.push_back(std::move(column));
  }
  return identities;
}

std::vector<IcebergPartitionField> parse_partition_spec(const json::array_t& fields,
                                                        std::map<int64_t, IcebergPartitionField> identities) {
  std::vector<IcebergPartitionField> spec;
  int64_t default_id = kFirstPartitionFieldId;
  for (const json& field : fields) {
    const int64_t field_id = find_integer(field, "field-id").value_or(default_id++);
    const auto transform = field.at("transform").get<std::string>();
    if (transform == "void") continue;
    IcebergPartitionField& partition_field = spec.emplace_back();
    if (transform == "identity") {
      const json::array_t& source_ids = list_elements(field, "source-ids");
      const bool has_source_list = source_ids.size() == 1 && source_ids.front().is_number_integer();
      const int64_t source_id = has_source_list ? source_ids.front().get<int64_t>() : get_integer(field, "source-id");
      if (const auto identity = identities.extract(source_id)) partition_field = identity.mapped();
    }
    partition_field.field_id = field_id;
  }
  return spec;
}

bool may_have_delete_files(const json& snapshot) {
  const json* summary = find_member(snapshot, "summary");
  const json* count = summary == nullptr ? nullptr : find_member(*summary, "total-delete-files");
  return count == nullptr || *count != "0";
}

IcebergScan create_scan(const json& document, const SnapshotSelector& selector, std::optional<int64_t> time_ms,
                        uint32_t reader_version) {
  IcebergScan scan{.description = {.format = TableFormat::kIceberg}};
  int64_t schema_id = get_current_schema_id(document);
  if (const json* snapshot = select_snapshot(document, selector, time_ms)) {
    const std::optional<int64_t> commit_schema_id = find_integer(*snapshot, "schema-id");
    if (selector.is_set()) schema_id = commit_schema_id.value_or(schema_id);
    if (selector.schema_id) schema_id = static_cast<int64_t>(*selector.schema_id);
    scan.description.snapshot.id = get_integer(*snapshot, "snapshot-id");
    if (schema_id != commit_schema_id) scan.description.snapshot.schema_id = schema_id;
    if (snapshot->contains("manifests") && find_member(*snapshot, "manifest-list") == nullptr) {
      for (const json& path : list_elements(*snapshot, "manifests")) {
        scan.manifest_paths.push_back(path.get<std::string>());
      }
    } else {
      scan.manifest_list_path = snapshot->at("manifest-list").get<std::string>();
    }
  }
  scan.may_have_had_delete_files = get_integer(document, "format-version") > 1 &&
                                   std::ranges::any_of(list_elements(document, "snapshots"), may_have_delete_files);
  NameMapping names_by_id = parse_name_mapping(document);
  if (reader_rules::kEarlierNameMapping.applies_to(reader_version) && !names_by_id.empty() &&
      schema_id != get_current_schema_id(document))
    restore_moved_names(document, schema_id, names_by_id);
  const auto identities =
      add_columns(get_schema(document, schema_id), std::move(names_by_id), scan.description.columns);
  for (const json& spec : list_elements(document, "partition-specs")) {
    scan.partition_specs[get_integer(spec, "spec-id")] =
        parse_partition_spec(list_elements(spec, "fields"), identities);
  }
  if (scan.partition_specs.empty()) {
    scan.partition_specs[0] = parse_partition_spec(list_elements(document, "partition-spec"), identities);
  }
  return scan;
}

template <typename Function>
auto run_with_table_errors(const std::string& uri, const SnapshotSelector& selector, const Function& function) {
  try {
    return function();
  } catch (const json::exception& exception) {
    throw_invalid_table(uri, fmt::format("the metadata is invalid: {}", quote_text(exception.what()).substr(0, 300)));
  } catch (const ExpiredSnapshotError& error) {
    throw_expired_snapshot(uri, selector, error.what());
  } catch (const Error& error) {
    throw_invalid_table(uri, error.what());
  }
}

}  // namespace

IcebergMetadata::IcebergMetadata(std::string uri, std::string_view text)
    : uri_(std::move(uri)), json_size_(text.size()) {
  run_with_table_errors(uri_, {}, [&] {
    document_ = std::make_shared<const json>(json::parse(text));
    if (const int64_t version = get_integer(*document_, "format-version"); version < 1 || version > kMaxFormatVersion) {
      throw_refused("format-version={} is not supported, expected 1 to {}", version, kMaxFormatVersion);
    }
    if (document_->contains("view-uuid")) throw_refused("it is a view, expected a table");
    location_ = document_->at("location").get<std::string>();
    metadata_location_ = get_property(*document_, "write.metadata.path");
    update_time_ms_ = get_integer(*document_, "last-updated-ms");
    for (const json& entry : list_elements(*document_, "metadata-log")) {
      const auto path = entry.at("metadata-file").get<std::string>();
      previous_names_.insert(path.substr(path.rfind('/') + 1));
    }
  });
}

IcebergScan IcebergMetadata::select_scan(const SnapshotSelector& selector, uint32_t reader_version) const {
  const std::optional<int64_t> time_ms = parse_selected_time(selector);
  return run_with_table_errors(uri_, selector,
                               [&] { return create_scan(*document_, selector, time_ms, reader_version); });
}

std::vector<int64_t> IcebergMetadata::list_snapshot_ids() const {
  return run_with_table_errors(uri_, {}, [&] {
    std::vector<int64_t> ids;
    for (const json& snapshot : list_elements(*document_, "snapshots"))
      ids.push_back(get_integer(snapshot, "snapshot-id"));
    return ids;
  });
}

bool IcebergMetadata::has_expired_snapshots() const {
  const std::vector<int64_t> id_list = list_snapshot_ids();
  const std::set<int64_t> ids(id_list.begin(), id_list.end());
  return run_with_table_errors(uri_, {}, [&] {
    for (const json& snapshot : list_elements(*document_, "snapshots")) {
      // Some writers erase the id of an expired parent.
      const std::optional<int64_t> parent_id = find_integer(snapshot, "parent-snapshot-id");
      if (parent_id ? !ids.contains(*parent_id) : find_integer(snapshot, "sequence-number") > 1) return true;
    }
    return false;
  });
}

}  // namespace exactsplit
