#include "runtime/receiver/revocation_store.hpp"

#include <array>

#include "base/storage_health.hpp"
#include "runtime/os/system.hpp"
#include "store/receipts/receipt_rows.hpp"

namespace pullwire {
namespace {

constexpr Duration kMaxWaitTime = 5s;

/// A row that does not exist has version 0.
Result<StoredRow> read_row(ReceiptStore& store) {
  const std::array keys = {std::string(kRevocationRowKey)};
  const auto transaction = store.begin_transaction(TransactionKind::read);
  const auto rows = transaction ? (*transaction)->read_rows(keys) : transaction.error();
  if (!rows) {
    return rows.error();
  }
  return rows->empty() ? StoredRow{keys.front()} : rows->front();
}

Status write_row(ReceiptStore& store, const StoredRow& row) {
  const auto transaction = store.begin_transaction(TransactionKind::write);
  Status status = transaction ? (*transaction)->lock_rows({&row.key, 1}) : transaction.error();
  status = status ? (*transaction)->write_rows({row}) : status;
  return status ? (*transaction)->commit() : status;
}

}  // namespace

Error make_unstored_lists_error(const std::string& cause) {
  return {ErrorCode::store_unavailable,
          "the credentials are in use, but their revocation lists are not stored: " + cause};
}

RevocationStore::RevocationStore(const std::shared_ptr<ReceiptStore>& store, OpenSslEngine& engine,
                                 const Logger& logger, std::function<void()> verify_peers)
    : engine_(engine), logger_(logger), verify_peers_(std::move(verify_peers)) {
  if (store->is_durable()) {
    store_ = store;
    load_status_ = Error{ErrorCode::timeout, "the read of the revocation lists has not returned"};
  }
}

void RevocationStore::start() {
  if (!store_) {
    return;
  }
  pool_.start();
  synchronize_lists();
  std::unique_lock lock(mutex_);
  condition_.wait_for(lock, kMaxWaitTime, [this] { return load_status_ || has_failed_; });
}

Status RevocationStore::get_load_status() const {
  const std::lock_guard lock(mutex_);
  return load_status_ ? Status()
                      : Error{ErrorCode::store_unavailable, load_status_.error().message};
}

void RevocationStore::synchronize_lists() {
  const std::lock_guard lock(mutex_);
  is_outdated_ = true;
  if (store_ && !std::exchange(is_running_, true)) {
    start_read(0s);
  }
}

Status RevocationStore::store_lists() {
  const std::string value = engine_.encode_revocations();
  synchronize_lists();
  std::unique_lock lock(mutex_);
  if (condition_.wait_for(lock, kMaxWaitTime,
                          [&] { return !is_running_ || value == stored_value_; })) {
    return {};
  }
  return make_unstored_lists_error(attempt_status_ ? "the receipt store has not answered"
                                                   : attempt_status_.error().message);
}

void RevocationStore::close(Instant deadline) {
  std::unique_lock lock(mutex_);
  condition_.wait_until(lock, std::min(deadline, make_deadline(kMaxWaitTime)),
                        [this] { return !is_running_ || has_failed_; });
  lock.unlock();
  pool_.cancel();
  lock.lock();
  store_.reset();
}

void RevocationStore::start_read(Duration delay) {
  is_outdated_ = false;
  const auto row = std::make_shared<Result<StoredRow>>(StoredRow());
  // A task holds the store only during its call, so that `close` frees a directory's lock.
  pool_.post_task({[weak_store = std::weak_ptr(store_), row, delay] {
                     std::this_thread::sleep_for(delay);
                     if (const auto store = weak_store.lock()) {
                       *row = read_row(*store);
                     }
                   },
                   [this, row] { apply_row(*row); }});
}

void RevocationStore::start_write(const StoredRow& row) {
  const auto status = std::make_shared<Status>();
  pool_.post_task({[weak_store = std::weak_ptr(store_), row, status] {
                     if (const auto store = weak_store.lock()) {
                       *status = write_row(*store, row);
                     }
                   },
                   [this, status, value = row.value] {
                     if (*status) {
                       const std::lock_guard lock(mutex_);
                       stored_value_ = value;
                     }
                     finish_attempt(*status);
                   }});
}

void RevocationStore::apply_row(const Result<StoredRow>& row) {
  if (!row) {
    if (row.error().code == ErrorCode::corrupt_storage) {
      // Damage may last, so senders do not wait for the retries.
      const std::lock_guard lock(mutex_);
      load_status_ = {};
    }
    finish_attempt(row.error());
    return;
  }
  const Result<bool> has_further_list = engine_.add_revocations(row->value);
  if (!has_further_list) {
    logger_.write_line(
        LogLevel::error,
        "the stored revocation lists are damaged, so only revocation_list applies: " +
            has_further_list.error().message);
  } else if (*has_further_list) {
    logger_.write_line(LogLevel::warning,
                       "revocation_list lacks revocations of an earlier list, which still apply");
    verify_peers_();
  }
  std::string value = engine_.encode_revocations();
  {
    const std::lock_guard lock(mutex_);
    load_status_ = {};
    condition_.notify_all();
    // A read can return a value whose commit has failed.
    if (value != row->value || (has_failed_ && !value.empty() && value != stored_value_)) {
      start_write({row->key, row->version + 1, std::move(value)});
      return;
    }
    stored_value_ = row->value;
  }
  finish_attempt({});
}

void RevocationStore::finish_attempt(const Status& status) {
  std::unique_lock lock(mutex_);
  const bool had_failed = std::exchange(has_failed_, !status);
  attempt_status_ = status;
  load_status_ = load_status_ ? load_status_ : status;
  is_running_ = has_failed_ || is_outdated_;
  if (is_running_) {
    start_read(has_failed_ ? kStorageRetryInterval : 0s);
  }
  condition_.notify_all();
  lock.unlock();
  if (!status && !had_failed) {
    logger_.write_line(
        LogLevel::warning,
        "cannot read or store the revocation lists, and will retry: " + status.error().message);
  }
}

}  // namespace pullwire
