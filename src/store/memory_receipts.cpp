#include "store/memory_receipts.hpp"

#include "crypto/system_random.hpp"
#include "store/local_receipts.hpp"

namespace pullwire {
namespace {

class MemoryReceiptStore final : public LocalReceiptStore {
 public:
  explicit MemoryReceiptStore(const UniqueId& id) : LocalReceiptStore(id, {}) {}

  bool is_durable() const override { return false; }

  Status commit_receipts(std::span<const Receipt> receipts,
                         std::span<const ReceiptCompaction> compactions) override {
    apply_changes({receipts, compactions});
    return {};
  }
};

}  // namespace

std::shared_ptr<ReceiptStore> make_memory_receipts(RandomSource& random) {
  return std::make_shared<MemoryReceiptStore>(random.draw_value<UniqueId>());
}

std::shared_ptr<ReceiptStore> ReceiptStore::in_memory() {
  SystemRandom random;
  return make_memory_receipts(random);
}

}  // namespace pullwire
