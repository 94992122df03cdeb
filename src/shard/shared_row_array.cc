#include "shard/shared_row_array.h"

#include <utility>

#include "shard/class_planes.h"

namespace exactsplit {

SharedRowArray::SharedRowArray(const BinSource& source, std::string type, Encoder encode)
    : source_(source),
      exchange_(get_exchange(source.get_context())),
      type_(std::move(type)),
      encode_(std::move(encode)),
      method_{source.get_state_prefix(type_).name},
      registration_(exchange_.register_handler(
          method_, [this](RowRange shard, ByteView /*argument*/) { return std::optional(*get_array(shard)); })) {}

std::shared_ptr<const Bytes> SharedRowArray::find_array(RowRange shard) const {
  return source_.get_context().cache->find_object<const Bytes>(source_.get_state_key(type_, shard));
}

void SharedRowArray::prefetch_array(RowRange shard) {
  if (!exchange_.is_remote({shard})) return;
  const std::scoped_lock lock(mutex_);
  if (!replies_.contains(shard) && !find_array(shard)) replies_[shard] = exchange_.send_request(method_, {shard}, {});
}

Bytes SharedRowArray::load_array(RowRange shard) {
  std::unique_lock lock(mutex_);
  const std::unique_ptr<PendingReply> pending = std::move(replies_[shard]);
  lock.unlock();
  std::optional<Bytes> reply = pending ? pending->wait_for_reply() : exchange_.fetch_reply(method_, {shard}, {});
  return reply ? std::move(*reply) : encode_(shard);
}

std::shared_ptr<const Bytes> SharedRowArray::get_array(RowRange shard) {
  auto array = source_.get_context().cache->find_or_create_object<const Bytes>(
      source_.get_state_key(type_, shard), [&]() -> SizedObject<const Bytes> {
        const auto loaded = std::make_shared<const Bytes>(load_array(shard));
        return {loaded, loaded->capacity()};
      });
  const std::scoped_lock lock(mutex_);
  replies_.erase(shard);
  return array;
}

SharedRowArray create_class_array(const BinSource& source) {
  return {source, "class_planes", [&source](RowRange shard) {
            return encode_class_planes(*source.get_classes(shard),
                                       source.has_strata() ? source.list_strata(shard) : std::vector<uint8_t>());
          }};
}

}  // namespace exactsplit
