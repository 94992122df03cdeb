#include "input/listing/file_listing.h"

#include "common/canonical_json.h"
#include "common/error.h"
#include "common/file.h"
#include "input/cells/value_text.h"
#include "input/io/input_path.h"
#include "input/listing/directory_walker.h"
#include "input/listing/prefix_lister.h"
#include "input/paths/file_uri.h"
#include "input/paths/synthetic_uri.h"

namespace exactsplit {

std::vector<std::string> list_input_files(const std::vector<std::string>& paths, const InputStorage& storage,
                                          uint32_t reader_version, const ListingOptions& options) {
  FileCollector collector(reader_version, options.memory);
  DirectoryWalker walker(collector, {.data_directory = storage.data_directory,
                                     .scope = storage.scope.get(),
                                     .denial_message = options.denial_message});
  PrefixLister prefix_lister(storage, collector, paths, options.statuses);
  try {
    for (const std::string& path : paths) {
      if (path.starts_with(kSyntheticScheme)) {
        const std::string uri = format_synthetic_uri(parse_synthetic_uri(path));
        collector.add_file(uri, uri);
        collector.finish_path(path, /*has_content=*/true);
      } else if (path.starts_with(kS3Scheme)) {
        prefix_lister.add_path(path);
      } else if (is_local_uri(path) || is_plain_path(path)) {
        walker.add_path(path);
      } else {
        throw_refused("cannot list input path {}: unknown scheme; expected s3://, local:// or synthetic://",
                      quote_text(path));
      }
    }
  } catch (const std::filesystem::filesystem_error& error) {
    throw convert_listing_error(error);
  }
  const auto read_commit = [&](const std::string& uri) {
    check_input_scope(uri, storage);
    return uri.starts_with(kS3Scheme) ? storage.get_s3_client().get_object(parse_s3_uri(uri)) : read_file(uri);
  };
  const auto read_prefix = [&](const std::string& uri, uint64_t max_size) {
    if (!uri.starts_with(kS3Scheme)) return read_file_prefix(uri, max_size, storage);
    check_input_scope(uri, storage);
    return storage.get_s3_client().get_object_prefix(parse_s3_uri(uri), max_size).value_or("");
  };
  std::vector<std::string> uris = collector.take_uris(read_commit, read_prefix);
  for (const std::string& uri : uris) check_uri_encoding(uri);
  return uris;
}

void check_uri_encoding(const std::string& uri) {
  if (!is_valid_utf8(uri)) throw_refused("cannot list file {}: its name is not valid UTF-8", quote_text(uri));
}

}  // namespace exactsplit
