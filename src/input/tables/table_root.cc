#include "input/tables/table_root.h"

#include <algorithm>

#include "input/paths/file_uri.h"
#include "store/s3_client.h"

namespace exactsplit {
namespace {

std::optional<TableFormat> find_prefix_format(const InputStorage& storage, const std::string& uri) {
  const S3Location root = parse_s3_uri(uri.ends_with('/') ? uri : uri + '/');
  S3Client& client = storage.get_s3_client();
  if (!client.probe_prefix({root.bucket, root.key + "_delta_log/"}, root.key).empty()) return TableFormat::kDelta;
  const std::vector<S3ObjectInfo> objects =
      client.probe_prefix({root.bucket, root.key + "metadata/"}, root.key, ProbeExtent::kAllChildren);
  if (std::ranges::any_of(objects, is_iceberg_metadata_file, &S3ObjectInfo::key)) return TableFormat::kIceberg;
  return std::nullopt;
}

}  // namespace

std::optional<TableFormat> find_table_format(const InputStorage& storage, const std::string& path) {
  if (!path.starts_with('/') && !path.starts_with(kS3Scheme)) return std::nullopt;
  if (is_iceberg_metadata_file(path)) return TableFormat::kIceberg;
  return path.starts_with('/') ? find_plain_table_format(path) : find_prefix_format(storage, path);
}

}  // namespace exactsplit
