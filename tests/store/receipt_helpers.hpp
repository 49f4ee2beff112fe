// Operations on a receipt store, as a receiver makes them.
#pragma once

#include "store/receipts/receipt_rows.hpp"
#include "store/receipts/store_requests.hpp"
#include "tests/store/store_helpers.hpp"
#include "wire/stream_id.hpp"

namespace pullwire {

inline UniqueId draw_id() {
  SystemRandom random;
  return draw_stream_id(random);
}

/// Returns text such as "0-4 consumed, 4-5 rejected 7 bad".
inline std::string describe_runs(std::span<const OutcomeRun> runs) {
  constexpr std::array kNames{"consumed", "rejected", "forgotten"};
  std::vector<std::string> parts;
  for (const OutcomeRun& run : runs) {
    parts.push_back(fmt::format("{}-{} {}", run.sequences.begin, run.sequences.end,
                                kNames.at(static_cast<std::size_t>(run.verdict))));
    if (run.verdict == Verdict::rejected) {
      parts.back() += fmt::format(" {} {}", run.rejection_code, run.rejection_reason);
    }
  }
  return fmt::to_string(fmt::join(parts, ", "));
}

/// One connection of one sender instance. A message's tag is its sequence plus 100.
struct TestConnection {
  explicit TestConnection(const std::string& sender_name = "gw",
                          const StreamId& stream_id = draw_id())
      : key{sender_name, "outbox", "agg"},
        request{.instance_id = draw_id(),
                .is_first_attach = true,
                .streams = {{stream_id, {0, kMaxCounter}}}} {}

  /// Starts another instance, whose new stream begins at `sequence`.
  void restart_sender(std::uint64_t sequence) {
    request.instance_id = draw_id();
    request.streams.back().sequences.end = sequence;
    request.streams.push_back({draw_id(), {sequence, kMaxCounter}});
  }

  AttachOperation make_attach(bool is_only_receiver = true) {
    ++request.attach_number;
    return {.key = key,
            .request = request,
            .random_id = draw_id(),
            .is_only_receiver = is_only_receiver};
  }

  /// Keeps the ownership if the attach is accepted.
  Result<AttachResult> try_attach(ReceiptStore& store, const AttachOperation& operation) {
    auto results = attach_connections(store, {&operation, 1});
    Result<AttachResult> result = results ? results->at(0) : results.error();
    if (result && !result->contest_mark) {
      ownership = result->ownership;
    }
    return result;
  }
  Result<AttachResult> try_attach(ReceiptStore& store) { return try_attach(store, make_attach()); }
  AttachResult attach(ReceiptStore& store) { return require_value(try_attach(store)); }
  /// Attaches, and describes the outcomes.
  std::string read_outcomes(ReceiptStore& store) { return describe_runs(attach(store).outcomes); }

  const StreamRange& find_stream(std::uint64_t sequence) const {
    return *std::ranges::upper_bound(request.streams, sequence, {},
                                     [](const StreamRange& range) { return range.sequences.end; });
  }

  WriteOperation make_write(const OutcomeRun& run) const {
    const StreamRange& stream = find_stream(run.sequences.begin);
    return {.key = key,
            .ownership = ownership,
            .streams = {{.stream_id = stream.stream_id,
                         .first_sequence = stream.sequences.begin,
                         .entries = {{run, run.sequences.end + 99}}}}};
  }

  Receipt make_receipt(std::uint64_t sequence) const {
    return {.sender_name = key.sender_name,
            .outbox_name = key.outbox_name,
            .connection_name = key.connection_name,
            .ownership = ownership,
            .stream_id = find_stream(sequence).stream_id,
            .first_sequence = find_stream(sequence).sequences.begin,
            .sequences = {sequence, sequence + 1},
            .tag = sequence + 100};
  }

  Result<CheckResult> check_ownership(ReceiptStore& store) const {
    const auto results = check_ownerships(store, std::vector<CheckOperation>{{key, ownership}});
    return results ? Result(results->at(0)) : results.error();
  }
  bool is_fenced(ReceiptStore& store) const {
    return require_value(check_ownership(store)).is_fenced;
  }

  ConnectionKey key;
  AttachRequest request;
  Ownership ownership;
};

/// Returns "fenced", or the verdicts that stand. Like a receiver, it repeats a blocked write.
inline Result<std::string> try_write(ReceiptStore& store, const WriteOperation& operation) {
  auto results = write_receipts(store, {&operation, 1});
  while (results && results->at(0).is_blocked) {
    results = write_blocked_receipts(store, {&operation, 1});
  }
  if (!results) {
    return results.error();
  }
  const WriteResult& result = results->at(0);
  if (result.is_fenced) {
    return std::string("fenced");
  }
  return result.outcomes.empty() ? "" : describe_runs(result.outcomes.front());
}

inline std::string run_write(ReceiptStore& store, const WriteOperation& operation) {
  return require_value(try_write(store, operation));
}

inline Status commit_rows(ReceiptStore& store, std::vector<StoredRow> rows) {
  const auto transaction = store.begin_transaction(TransactionKind::write);
  const Status status =
      transaction ? (*transaction)->write_rows(std::move(rows)) : transaction.error();
  return status ? (*transaction)->commit() : status;
}

inline std::vector<StoredRow> list_all_rows(ReceiptStore& store) {
  const RowRange range{"", "\xff\xff", SIZE_MAX};
  return require_value(
             require_value(store.begin_transaction(TransactionKind::read))->list_rows({&range, 1}))
      .at(0);
}

}  // namespace pullwire
