#include "step/step.h"

namespace exactsplit {
namespace {

class ShardwiseBuilder final : public PartialBuilder {
 public:
  ShardwiseBuilder(Step& step, const TileTask& task) : step_(step), task_(task) {}

  std::optional<Bytes> add_shard(RowRange shard, RowRange /*next_shard*/) override {
    return step_.compute_partial(task_, shard);
  }
  std::optional<Bytes> flush() override { return std::nullopt; }

 private:
  Step& step_;
  TileTask task_;
};

}  // namespace

std::unique_ptr<PartialBuilder> Step::create_builder(const TileTask& task) {
  return std::make_unique<ShardwiseBuilder>(*this, task);
}

}  // namespace exactsplit
