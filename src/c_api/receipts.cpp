// Receipt stores in the C ABI.
#include <fmt/format.h>

#include "c_api/conversions.hpp"

// NOLINTNEXTLINE(readability-identifier-naming): the C header names this type.
struct pullwire_row_list {
  std::vector<pullwire::StoredRow> rows;
  /// A list that lacks a row could cause a repeat, so a failed append fails the read.
  bool is_complete = true;
};

namespace pullwire::c_api {
namespace {

using Callbacks = pullwire_receipt_store_callbacks;

std::vector<pullwire_bytes> convert_keys(std::span<const std::string> keys) {
  std::vector<pullwire_bytes> converted(keys.size());
  std::ranges::transform(keys, converted.begin(), convert_bytes);
  return converted;
}

Callbacks read_callbacks(const Callbacks* callbacks) {
  check_not_null(callbacks, "callbacks");
  const Callbacks source = read_options(callbacks);
  if (source.begin_transaction == nullptr || source.lock_rows == nullptr ||
      source.read_rows == nullptr || source.list_rows == nullptr || source.write_rows == nullptr ||
      source.commit == nullptr || source.end_transaction == nullptr) {
    throw std::invalid_argument(
        "callbacks needs begin_transaction, lock_rows, read_rows, list_rows, write_rows, commit "
        "and end_transaction");
  }
  return source;
}

template <typename Callback>
Result<std::vector<StoredRow>> collect_rows(const char* name, Callback callback) {
  pullwire_row_list list;
  if (const Status status = invoke_callback(name, [&] { return callback(&list); }); !status) {
    return status.error();
  }
  if (!list.is_complete) {
    return Error{ErrorCode::storage, fmt::format("{} could not append a row", name)};
  }
  return std::move(list.rows);
}

class CallbackTransaction final : public ReceiptTransaction {
 public:
  CallbackTransaction(const Callbacks& callbacks, void* handle, void (*end_transaction)(void*))
      : callbacks_(callbacks), handle_(handle), end_transaction_(end_transaction) {}
  CallbackTransaction(const CallbackTransaction&) = delete;
  CallbackTransaction& operator=(const CallbackTransaction&) = delete;
  ~CallbackTransaction() override { end_transaction_(handle_); }

  Status lock_rows(std::span<const std::string> keys) override {
    return invoke_callback("lock_rows", [&] {
      return callbacks_.lock_rows(handle_, convert_keys(keys).data(), keys.size());
    });
  }

  Result<std::vector<StoredRow>> read_rows(std::span<const std::string> keys) override {
    return collect_rows("read_rows", [&](pullwire_row_list* list) {
      return callbacks_.read_rows(handle_, convert_keys(keys).data(), keys.size(), list);
    });
  }

  Result<std::vector<std::vector<StoredRow>>> list_rows(std::span<const RowRange> ranges) override {
    std::vector<std::vector<StoredRow>> results;
    for (const RowRange& range : ranges) {
      const pullwire_bytes begin = convert_bytes(range.begin);
      const pullwire_bytes end = convert_bytes(range.end);
      auto rows = collect_rows("list_rows", [&](pullwire_row_list* list) {
        return callbacks_.list_rows(handle_, &begin, &end, range.max_count, list);
      });
      if (!rows) {
        return rows.error();
      }
      results.push_back(std::move(*rows));
    }
    return results;
  }

  Status write_rows(std::vector<StoredRow> rows) override {
    std::vector<pullwire_row> converted;
    converted.reserve(rows.size());
    for (const StoredRow& row : rows) {
      converted.push_back({convert_bytes(row.key), row.version, convert_bytes(row.value)});
    }
    return invoke_callback("write_rows", [&] {
      return callbacks_.write_rows(handle_, converted.data(), rows.size());
    });
  }

  Status commit() override {
    return invoke_callback("commit", [&] { return callbacks_.commit(handle_); });
  }

  std::uint64_t get_incarnation() const override {
    return callbacks_.get_incarnation == nullptr ? 0 : callbacks_.get_incarnation(handle_);
  }

 private:
  const Callbacks& callbacks_;
  void* handle_;
  void (*end_transaction_)(void*);
};

class CallbackReceiptStore final : public ReceiptStore {
 public:
  explicit CallbackReceiptStore(const pullwire_receipt_store_callbacks& callbacks)
      : callbacks_(callbacks) {}
  CallbackReceiptStore(const CallbackReceiptStore&) = delete;
  CallbackReceiptStore& operator=(const CallbackReceiptStore&) = delete;
  ~CallbackReceiptStore() override {
    if (callbacks_.destroy_context != nullptr) {
      callbacks_.destroy_context(callbacks_.context);
    }
  }

  UniqueId get_id() const override { return convert_id(callbacks_.id); }
  bool is_durable() const override { return read_bool(callbacks_.durable); }
  bool is_shared() const override { return !read_bool(callbacks_.exclusive); }

  Result<std::unique_ptr<ReceiptTransaction>> begin_transaction(TransactionKind kind) override {
    void* handle = nullptr;
    const Status status = invoke_callback("begin_transaction", [&] {
      return callbacks_.begin_transaction(callbacks_.context,
                                          static_cast<pullwire_transaction_kind>(kind), &handle);
    });
    if (!status) {
      return status.error();
    }
    return std::unique_ptr<ReceiptTransaction>(
        std::make_unique<CallbackTransaction>(callbacks_, handle, callbacks_.end_transaction));
  }

 private:
  Callbacks callbacks_;
};

/// Never occurs in UTF-8. The next byte is the complement of the escaped one.
constexpr char kEscapeByte = '\xC0';

}  // namespace

std::string unescape_name(const char* text) {
  std::string name;
  bool is_escaped = false;
  for (const char byte : read_optional_string(text)) {
    if (std::exchange(is_escaped, false)) {
      name += static_cast<char>(~byte);
    } else if (byte == kEscapeByte) {
      is_escaped = true;
    } else {
      name += byte;
    }
  }
  return name;
}

std::string escape_name(std::string_view name) {
  std::string text;
  for (const char byte : name) {
    if (byte == '\0' || byte == kEscapeByte) {
      text += {kEscapeByte, static_cast<char>(~byte)};
    } else {
      text += byte;
    }
  }
  return text;
}

pullwire_receipt convert_receipt(const Receipt& receipt) {
  return {.sender_name = receipt.sender_name.c_str(),
          .stream_id = convert_id(receipt.stream_id),
          .begin = receipt.sequences.begin,
          .end = receipt.sequences.end,
          .verdict = static_cast<pullwire_verdict>(receipt.verdict),
          .has_tag = receipt.tag.has_value(),
          .tag = receipt.tag.value_or(0),
          .rejection_code = receipt.rejection_code,
          .rejection_reason = receipt.rejection_reason.c_str(),
          .rejection_reason_size = receipt.rejection_reason.size(),
          .outbox_name = receipt.outbox_name.c_str(),
          .connection_name = receipt.connection_name.c_str(),
          .epoch = receipt.ownership.epoch,
          .owner_token = convert_id(receipt.ownership.owner_token),
          .incarnation = receipt.ownership.incarnation,
          .first_sequence = receipt.first_sequence,
          .min_watermark = receipt.min_watermark,
          .completed_sequence = receipt.completed_sequence,
          .reply = receipt.reply.c_str(),
          .reply_size = receipt.reply.size(),
          .fingerprint_sequence = receipt.fingerprint.sequence,
          .fingerprint = receipt.fingerprint.value,
          .previous_fingerprint = receipt.fingerprint.previous_value};
}

Receipt convert_receipt(const pullwire_receipt& receipt) {
  const auto verdict = std::bit_cast<unsigned>(receipt.verdict);
  if (verdict > PULLWIRE_VERDICT_FORGOTTEN) {
    throw std::invalid_argument(fmt::format("verdict is {}; expected 0, 1 or 2", verdict));
  }
  return {.sender_name = read_string(receipt.sender_name, "sender_name"),
          .outbox_name = unescape_name(receipt.outbox_name),
          .connection_name = unescape_name(receipt.connection_name),
          .ownership = {receipt.epoch, convert_id(receipt.owner_token), receipt.incarnation},
          .stream_id = convert_id(receipt.stream_id),
          .first_sequence = receipt.first_sequence,
          .min_watermark = receipt.min_watermark,
          .completed_sequence = receipt.completed_sequence,
          .sequences = {receipt.begin, receipt.end},
          .verdict = static_cast<Verdict>(verdict),
          .tag = read_bool(receipt.has_tag) ? std::optional(receipt.tag) : std::nullopt,
          .rejection_code = receipt.rejection_code,
          .rejection_reason =
              std::string(read_reason(receipt.rejection_reason, receipt.rejection_reason_size)),
          .reply = read_bytes({receipt.reply, receipt.reply_size}, "reply"),
          .fingerprint = {receipt.fingerprint_sequence, receipt.fingerprint,
                          receipt.previous_fingerprint}};
}

// GCC does not apply the visibility of the header to a definition in another namespace.
#pragma GCC visibility push(default)
extern "C" {

pullwire_status pullwire_receipt_store_open_memory(pullwire_receipt_store** store) {
  return call_guarded([&] {
    check_not_null(static_cast<const void*>(store), "store");
    *store = new pullwire_receipt_store{ReceiptStore::in_memory()};
  });
}

pullwire_status pullwire_receipt_store_open_directory(const char* directory,
                                                      pullwire_receipt_store** store) {
  return call_guarded([&]() -> Status {
    check_not_null(static_cast<const void*>(store), "store");
    auto result = ReceiptStore::in_directory(read_string(directory, "directory"));
    if (!result) {
      return result.error();
    }
    *store = new pullwire_receipt_store{*result};
    return {};
  });
}

pullwire_status pullwire_receipt_store_open_custom(
    const pullwire_receipt_store_callbacks* callbacks, pullwire_receipt_store** store) {
  return call_guarded([&] {
    check_not_null(static_cast<const void*>(store), "store");
    const auto custom = std::make_shared<CallbackReceiptStore>(read_callbacks(callbacks));
    *store = new pullwire_receipt_store{custom, custom};
  });
}

void pullwire_receipt_store_free(pullwire_receipt_store* store) {
  delete store;
}

pullwire_status pullwire_receipt_store_import_legacy(pullwire_receipt_store* store,
                                                     const pullwire_receipt* receipts,
                                                     size_t receipt_count) {
  return call_guarded([&] {
    std::vector<LegacyReceipt> converted;
    for (const pullwire_receipt& source : read_array(receipts, receipt_count, "receipts")) {
      const Receipt receipt = convert_receipt(source);
      converted.push_back({receipt.sender_name, receipt.stream_id, source.stream_index,
                           receipt.sequences, receipt.verdict, receipt.tag, receipt.rejection_code,
                           receipt.rejection_reason});
    }
    return import_legacy_receipts(*dereference(store, "store").store, converted);
  });
}

pullwire_status pullwire_receipt_store_purge(pullwire_receipt_store* store, const char* sender_name,
                                             uint64_t* stream_count) {
  return call_guarded([&]() -> Status {
    check_not_null(stream_count, "stream_count");
    const auto result =
        purge_receipts(*dereference(store, "store").store, read_string(sender_name, "sender_name"));
    if (!result) {
      return result.error();
    }
    *stream_count = *result;
    return {};
  });
}

pullwire_status pullwire_claim_receipts(const pullwire_receipt_store_callbacks* callbacks,
                                        void* transaction, const pullwire_receipt* receipts,
                                        size_t receipt_count, pullwire_claim_result* results) {
  return call_guarded([&]() -> Status {
    read_array(results, receipt_count, "results");
    std::vector<Receipt> converted;
    for (const pullwire_receipt& receipt : read_array(receipts, receipt_count, "receipts")) {
      converted.push_back(convert_receipt(receipt));
    }
    const Callbacks source = read_callbacks(callbacks);
    CallbackTransaction borrowed(source, transaction, [](void* /*transaction*/) {});
    return export_claim_results(claim_receipts(borrowed, converted), results);
  });
}

pullwire_status pullwire_row_list_append(pullwire_row_list* rows, const pullwire_row* row) {
  const pullwire_status status = call_guarded([&] {
    check_not_null(row, "row");
    dereference(rows, "rows")
        .rows.push_back(
            {read_bytes(row->key, "key"), row->version, read_bytes(row->value, "value")});
  });
  if (status != PULLWIRE_OK && rows != nullptr) {
    rows->is_complete = false;
  }
  return status;
}

}  // extern "C"
#pragma GCC visibility pop

}  // namespace pullwire::c_api
