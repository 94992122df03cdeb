#include "cli/init/category_check.h"

#include <map>

#include "cli/client/job_client.h"
#include "common/canonical_json.h"
#include "jobs/policy_router.h"
#include "model/manifest_encoding.h"

namespace exactsplit {

void check_distinct_spellings(std::span<const std::string> values, std::string_view column_description,
                              std::string_view alternative) {
  std::map<std::string, std::string_view> values_by_spelling;
  for (const std::string& value : values) {
    if (const auto [entry, is_new] = values_by_spelling.emplace(fold_spelling(value), value); !is_new) {
      throw_refused("{} has both {:?} and {:?}, which may be one value; correct the rows, or {} if they differ",
                    column_description, entry->second, value, alternative);
    }
  }
}

void check_categories(ClusterClient& client, nlohmann::json job, bool checks_spellings) {
  if (const nlohmann::json::json_pointer strata("/treatment/strata"); job.contains(strata))
    job["categorical"].push_back(job.at(strata));
  if (!job.contains("categorical")) return;
  job["features"] = job.at("categorical");
  const nlohmann::json status = run_job(client, {.kind = "freeze", .job = job});
  if (!checks_spellings) return;
  const Manifest manifest = decode_manifest(fetch_encoded_manifest(client, status.at("details").at("manifest")));
  for (const ManifestColumn& column : manifest.columns)
    check_distinct_spellings(column.categories, "column " + quote_text(column.name), "pass --distinct-spellings");
}

}  // namespace exactsplit
