#include "store/receipt_log/log_writer.hpp"

#include <algorithm>
#include <ranges>
#include <set>

#include "store/receipts/claims.hpp"

namespace pullwire {
namespace {

/// Streams that nobody recalls, such as those of killed senders, would fill the memory.
constexpr std::size_t kMaxStreamCount = 262144;

ConnectionKey make_connection_key(const Receipt& receipt) {
  return {receipt.sender_name, receipt.outbox_name, receipt.connection_name};
}

std::vector<std::string> make_row_keys(std::ranges::range auto&& connections) {
  std::set<std::string> keys;
  for (const ConnectionKey& connection : connections) {
    keys.insert(make_row_key(RowKind::connection, connection));
  }
  return {keys.begin(), keys.end()};
}

}  // namespace

LogWriter::LogWriter(const LogId& id) : id_(id), encoder_(id) {}
LogWriter::~LogWriter() = default;

ClaimResult LogWriter::decide_claim(const Receipt& receipt) const {
  const auto found = streams_.find(receipt.stream_id);
  if (found == streams_.end()) {
    return ClaimResult::fenced;
  }
  // The random token of an ownership also identifies its connection.
  const Stream& stream = found->second;
  if (stream.ownership != receipt.ownership ||
      stream.settled.find_absent(receipt.first_sequence) < receipt.min_watermark) {
    return ClaimResult::fenced;
  }
  return stream.settled.find_first(receipt.sequences) ? ClaimResult::already_settled
                                                      : ClaimResult::granted;
}

std::vector<ClaimResult> LogWriter::decide_claims(std::span<const Receipt> receipts) {
  std::vector<ClaimResult> results;
  for (const Receipt& receipt : receipts) {
    if (results.emplace_back(decide_claim(receipt)) == ClaimResult::granted) {
      Stream& stream = streams_.at(receipt.stream_id);
      stream.settled.insert(receipt.sequences);
      open_claims_.emplace_back(&stream, receipt.sequences);
    }
  }
  return results;
}

void LogWriter::discard_open_claims() {
  for (const auto& [stream, sequences] : std::exchange(open_claims_, {})) {
    stream->settled.erase(sequences);
  }
  newly_indexed_streams_.clear();
  if (std::exchange(open_entry_count_, 0) != 0) {
    encoder_.reset_handles();
  }
}

bool LogWriter::grant_claims(std::span<const Receipt> receipts) {
  discard_open_claims();
  // Any other result may come from an outdated memory, and no append would show that.
  return !needs_checkout_ &&
         std::ranges::count(decide_claims(receipts), ClaimResult::granted) == std::ssize(receipts);
}

std::vector<Receipt> LogWriter::list_missing_claims(std::span<const Receipt> receipts) const {
  std::vector<Receipt> missing;
  std::ranges::copy_if(receipts, std::back_inserter(missing), [this](const Receipt& receipt) {
    return decide_claim(receipt) == ClaimResult::fenced;
  });
  return missing;
}

Result<std::uint64_t> LogWriter::read_recalls(LogTable& table) {
  const Status status = table.append_at_end(id_, encoder_.encode_claims({}));
  const auto read =
      status ? table.read_entries(std::array{LogRange{id_, last_index_}}) : status.error();
  if (!read) {
    return read.error();
  }
  const std::vector<LogEntry>& entries = read->front();
  bool is_intact = entries.size() >= 2 && entries.front().has_kind(LogEntryKind::claims) &&
                   entries.back().index + 1 == last_index_ + entries.size();
  for (std::size_t position = 1; is_intact && position + 1 < entries.size(); ++position) {
    const std::optional<std::vector<StreamId>> stream_ids = decode_recall(id_, entries[position]);
    is_intact = stream_ids.has_value();
    for (const StreamId& stream_id : stream_ids.value_or(std::vector<StreamId>())) {
      streams_.erase(stream_id);
    }
  }
  if (!is_intact) {
    return Error{ErrorCode::storage,
                 "the receipt log was retired or rolled back, or has a commit in doubt"};
  }
  return entries.back().index;
}

Status LogWriter::check_out_streams(RowCache& cache, std::span<const Receipt> receipts) {
  // By connection, the streams that it is to list.
  std::map<ConnectionKey, std::set<StreamId>> checkouts;
  for (const Receipt& receipt : receipts) {
    if (decide_claim(receipt) == ClaimResult::fenced) {
      checkouts[make_connection_key(receipt)];
    }
  }
  // Any read returns the incarnation.
  std::vector<std::string> keys = make_row_keys(std::views::keys(checkouts));
  keys.push_back(make_log_key(id_));
  if (Status status = cache.read_rows(keys); !status) {
    return status;
  }
  const std::uint64_t incarnation = cache.get_transaction().get_incarnation();
  if (incarnation_.value_or(incarnation) != incarnation) {
    return Error{ErrorCode::storage, "the database was restored under the receipt log"};
  }
  // A fenced claim must not recall the streams of the next owner.
  for (const Receipt& receipt : receipts) {
    const auto found = checkouts.find(make_connection_key(receipt));
    if (found != checkouts.end() &&
        accepts_claims(cache.request_row(make_row_key(RowKind::connection, found->first)),
                       receipt.ownership, incarnation)) {
      found->second.insert(receipt.stream_id);
    }
  }
  std::erase_if(checkouts, [](const auto& checkout) { return checkout.second.empty(); });
  for (auto& [key, stream_ids] : checkouts) {
    CachedRow& connection = cache.request_locked_row(make_row_key(RowKind::connection, key));
    for (const StreamId& id : connection.find_content<ConnectionRow>()->checked_out_streams) {
      if (streams_.erase(id) != 0) {
        stream_ids.insert(id);
      }
    }
    for (const StreamId& id : stream_ids) {
      cache.request_row(make_stream_key(id));
    }
  }
  if (Status status = cache.load_rows(); !status) {
    return status;
  }
  for (const auto& [key, stream_ids] : checkouts) {
    CachedRow& connection = cache.request_row(make_row_key(RowKind::connection, key));
    ConnectionRow& connection_row = *connection.find_content<ConnectionRow>();
    if (!std::ranges::equal(stream_ids, connection_row.checked_out_streams)) {
      connection.is_changed = true;
      connection_row.checked_out_streams.assign(stream_ids.begin(), stream_ids.end());
    }
    for (const StreamId& id : stream_ids) {
      CachedRow& cached = cache.request_row(make_stream_key(id));
      StreamRow* row = find_own_stream(cached, key);
      if (row == nullptr || row->checkout) {
        continue;
      }
      cached.change_content<StreamRow>().checkout = {id_, last_index_, key};
      Stream& stream = streams_[id] = {key, connection_row.ownership, row->receipts.list_settled()};
      if (row->receipts.settled_end == 0) {
        stream.missing_index_key = make_index_key(key, row->index, id);
      }
    }
  }
  return {};
}

Result<std::vector<ClaimResult>> LogWriter::check_out(ReceiptTransaction& transaction,
                                                      std::span<const Receipt> receipts) {
  discard_open_claims();
  encoder_.reset_handles();
  if (streams_.size() > kMaxStreamCount) {
    streams_.clear();
  }
  RowCache cache(transaction, LogAccess::resolve_checkouts);
  cache.set_own_log(id_);
  for (const Receipt& receipt : receipts) {
    cache.require_ownership(make_row_key(RowKind::connection, make_connection_key(receipt)),
                            receipt.ownership);
  }
  // All that it owns are locked, so that none is recalled while the others are checked out.
  Status status =
      cache.lock_rows(make_row_keys(receipts | std::views::transform(make_connection_key)));
  if (status && incarnation_) {
    const Result<std::uint64_t> index = read_recalls(*transaction.get_log_table());
    if (!index) {
      return index.error();
    }
    last_index_ = *index;
  }
  status = status && !receipts.empty() ? check_out_streams(cache, receipts) : status;
  if (status && !incarnation_) {
    incarnation_ = transaction.get_incarnation();
    cache.request_row(make_log_key(id_)).change_content<LogRow>();
    status = transaction.get_log_table()->append_entry(id_, {0, encoder_.encode_claims({})},
                                                       *incarnation_);
  }
  status = status ? cache.write_changes() : status;
  status = status ? transaction.commit() : status;
  if (!status) {
    return status.error();
  }
  needs_checkout_ = false;
  connection_keys_ =
      make_row_keys(streams_ | std::views::values | std::views::transform(&Stream::connection));
  return decide_claims(receipts);
}

Status LogWriter::append_entry(ReceiptTransaction& transaction, std::string bytes) {
  unfolded_size_ += bytes.size();
  return transaction.get_log_table()->append_entry(
      id_, {last_index_ + ++open_entry_count_, std::move(bytes)}, incarnation_.value());
}

Status LogWriter::append_claims(ReceiptTransaction& transaction,
                                std::span<const Receipt> receipts) {
  std::map<std::string, StoredRow> index_rows;
  for (std::size_t index = 0; index < receipts.size(); ++index) {
    Stream* stream = open_claims_.at(index).first;
    const std::optional<std::string>& key = stream->missing_index_key;
    if (key && receipts[index].verdict != Verdict::forgotten) {
      index_rows[*key] = encode_row(*key, 1, IndexRow());
      newly_indexed_streams_.push_back(stream);
    }
  }
  const Status status = append_entry(transaction, encoder_.encode_claims(receipts));
  const auto rows = std::views::values(index_rows);
  return status && !index_rows.empty() ? transaction.write_rows({rows.begin(), rows.end()})
                                       : status;
}

Status LogWriter::append_replies(ReceiptTransaction& transaction,
                                 std::span<const Receipt> receipts) {
  std::optional<std::string> bytes = encoder_.encode_replies(receipts);
  return bytes ? append_entry(transaction, std::move(*bytes)) : Status();
}

void LogWriter::handle_commit() {
  last_index_ += std::exchange(open_entry_count_, 0);
  open_claims_.clear();
  for (Stream* stream : std::exchange(newly_indexed_streams_, {})) {
    stream->missing_index_key.reset();
  }
}

std::uint64_t LogWriter::prepare_fold() {
  encoder_.reset_handles();
  unfolded_size_ = 0;
  return last_index_;
}

}  // namespace pullwire
