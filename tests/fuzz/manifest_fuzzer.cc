#include "common/error.h"
#include "common/hash.h"
#include "model/manifest_encoding.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  try {
    // A valid checksum lets the input reach the column decoders.
    const exactsplit::ByteView content(reinterpret_cast<const char*>(data), size);
    exactsplit::ByteWriter writer;
    writer.write_raw(content);
    writer.write_fixed(exactsplit::compute_checksum(content));
    const exactsplit::Manifest manifest = exactsplit::decode_manifest(writer.take_bytes());
    for (size_t index = 0; index <= manifest.columns.size(); ++index)
      exactsplit::export_manifest_json(manifest.columns.size(), index, [&] { return manifest.columns[index]; });
  } catch (const exactsplit::Error&) {
    return 0;
  }
  return 0;
}
