// The input drives the attaches, writes, restores and promotions of one connection. A refusal
// changes no row, and a sender that follows one is accepted without a report that blocks it.
#include "base/check.hpp"
#include "fuzz/fuzz_input.hpp"
#include "store/backends/memory_receipts.hpp"
#include "store/receipts/store_generation.hpp"
#include "store/receipts/store_requests.hpp"

namespace pullwire {
namespace {

constexpr std::size_t kMaxStepCount = 64;
constexpr std::uint64_t kStreamSize = 64;
constexpr std::uint8_t kStreamCount = 4;

Interval take_range(FuzzInput& input) {
  const std::uint64_t begin = input.take_byte();
  return {begin, std::min(begin + 1 + input.take_byte() % 32U, kStreamSize * kStreamCount)};
}

class PromotionFuzzer {
 public:
  explicit PromotionFuzzer(FuzzInput& input) : input_(input) {
    for (std::uint8_t index = 0; index < kStreamCount; ++index) {
      request_.streams.push_back(
          {StreamId{{1, index}}, {index * kStreamSize, (index + 1) * kStreamSize}});
    }
    request_.streams.back().sequences.end = kMaxCounter;
    request_.is_retaining = input.take_flag();
  }

  void run_step() {
    switch (input_.take_byte() % 8U) {
      case 0:
        backup_ = store_.copy_rows();
        return;
      case 1:
        store_.restore_rows(backup_);
        return;
      case 2:
        PW_CHECK(promote_store(store_,
                               input_.take_flag() ? PromotionMode::replay : PromotionMode::discard,
                               WallTime(std::chrono::microseconds(input_.take_byte()))));
        return;
      case 3:
        return write_verdict();
      case 4:
        return change_request();
      default:
        return attach_connection();
    }
  }

 private:
  void write_verdict() {
    const Interval range = take_range(input_);
    const auto stream = std::ranges::find_if(request_.streams, [&](const StreamRange& listed) {
      return listed.sequences.begin <= range.begin && range.end <= listed.sequences.end;
    });
    if (stream != request_.streams.end()) {
      const OutcomeRun run{range, input_.take_flag() ? Verdict::consumed : Verdict::cancelled};
      const WriteOperation write{
          key_, ownership_, {{.stream_id = stream->stream_id, .entries = {{run, 1}}}}};
      PW_CHECK(write_receipts(store_, {&write, 1}));
      request_.confirmed.insert(range);
    }
  }

  void change_request() {
    const std::array sets{&request_.confirmed, &request_.verdicts.refused,
                          &request_.verdicts.unknown, &request_.unreplayed_sequences};
    const std::size_t index = input_.take_byte() % (sets.size() + 1);
    if (index < sets.size()) {
      sets.at(index)->insert(take_range(input_));
    } else if (request_.streams.size() > 1) {
      const auto stream =
          request_.streams.begin() + input_.take_byte() % (std::ssize(request_.streams) - 1);
      request_.confirmed.insert(stream->sequences);
      request_.streams.erase(stream);
    }
  }

  AttachResult run_attach() {
    ++request_.attach_number;
    const Result<AttachRequest> request = decode_attach_request(encode_attach_request(request_));
    PW_CHECK(request);
    const AttachOperation operation{.key = key_,
                                    .request = *request,
                                    .random_id = {{static_cast<std::uint8_t>(++attach_count_)}},
                                    .is_only_receiver = true};
    const RowMap rows = store_.copy_rows();
    auto results = attach_connections(store_, {&operation, 1});
    PW_CHECK(results && results->front() && list_losses(store_));
    const auto get_version = [](const auto& row) { return row.second.version; };
    PW_CHECK(!results->front()->refusal ||
             std::ranges::equal(rows, store_.copy_rows(), {}, get_version, get_version));
    return std::move(*results->front());
  }

  void attach_connection() {
    AttachResult result = run_attach();
    if (result.refusal && result.refusal->reason == RefusalReason::replay_required) {
      const SequenceRange& listed = request_.streams.back().sequences;
      const IntervalSet reopened =
          result.refusal->lost_sequences.intersect(take_range(input_)).intersect(listed);
      request_.confirmed = request_.confirmed.subtract(reopened);
      request_.unreplayed_sequences = result.refusal->lost_sequences.subtract(reopened);
      request_.generation = result.generation.generation;
      result = run_attach();
      PW_CHECK(!result.refusal && !result.pending_reports.receipts_lost);
    }
    ownership_ = result.ownership;
  }

  FuzzInput& input_;
  MemoryReceiptStore store_{UniqueId{{1}}, true, true};
  RowMap backup_;
  const ConnectionKey key_{"sender", "outbox", "receiver"};
  AttachRequest request_{.has_durable_outbox = true};
  Ownership ownership_;
  std::size_t attach_count_ = 0;
};

}  // namespace
}  // namespace pullwire

int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  pullwire::FuzzInput input(data, size);
  pullwire::PromotionFuzzer fuzzer(input);
  for (std::size_t step = 0; step < pullwire::kMaxStepCount && !input.empty(); ++step) {
    fuzzer.run_step();
  }
  return 0;
}
