#include "worker/exchange/exchange_header.h"

#include <utility>

#include "step/step.h"

namespace exactsplit {
namespace {

// No Protocol Buffers message begins with the field number 0.
constexpr ByteView kPrefix("\0X", 2);

}  // namespace

bool is_exchange_header(ByteView header) { return header.starts_with(kPrefix); }

Bytes encode_exchange_header(const ExchangeHeader& header) {
  ByteWriter writer;
  writer.write_raw(kPrefix);
  writer.write_fixed(static_cast<uint8_t>(header.kind));
  writer.write_string(header.job_key);
  writer.write_varint(header.step.epoch);
  writer.write_fixed(header.step.step_index);
  writer.write_fixed(header.step.plan_digest);
  writer.write_fixed(header.step.history_checksum);
  writer.write_varint(header.request_id);
  writer.write_string(header.method_name);
  writer.write_varint(header.shard.begin);
  writer.write_varint(header.shard.end);
  writer.write_fixed(header.argument_checksum);
  return writer.take_bytes();
}

ExchangeHeader decode_exchange_header(ByteView bytes) {
  if (!is_exchange_header(bytes)) throw_internal("cannot decode exchange header: it lacks its prefix");
  ByteReader reader(bytes.substr(kPrefix.size()));
  const auto kind = reader.read_fixed<uint8_t>();
  constexpr auto kMaxKind = static_cast<uint8_t>(ExchangeFrameKind::kPending);
  if (kind > kMaxKind) throw_internal("cannot decode exchange header: kind={}, expected at most {}", kind, kMaxKind);
  ExchangeHeader header{.kind = static_cast<ExchangeFrameKind>(kind),
                        .job_key = std::string(reader.read_string()),
                        .step = {reader.read_varint(), reader.read_fixed<uint32_t>(), reader.read_fixed<uint64_t>(),
                                 reader.read_fixed<uint64_t>()},
                        .request_id = reader.read_varint(),
                        .method_name = std::string(reader.read_string()),
                        .shard = {reader.read_varint(), reader.read_varint()},
                        .argument_checksum = reader.read_fixed<uint64_t>()};
  if (header.shard.begin >= header.shard.end || header.shard.size() > kMaxShardRows) {
    throw_internal("cannot decode exchange header: shard=[{}, {}), expected 1 to {} rows", header.shard.begin,
                   header.shard.end, kMaxShardRows);
  }
  if (!reader.is_at_end())
    throw_internal("cannot decode exchange header: {} bytes follow its end", reader.get_remaining().size());
  return header;
}

}  // namespace exactsplit
