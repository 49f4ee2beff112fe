// Receipt stores in the C ABI.
#include <fmt/format.h>

#include <cstring>

#include "c_api/conversions.hpp"

// NOLINTNEXTLINE(readability-identifier-naming): the C header names this type.
struct pullwire_receipt_list {
  std::vector<pullwire::Receipt> receipts;
  /// A list that lacks a receipt would cause a repeat, so a failed append fails the load.
  bool is_complete = true;
};

namespace pullwire::c_api {
namespace {

std::vector<pullwire_receipt> convert_receipts(std::span<const Receipt> receipts) {
  std::vector<pullwire_receipt> converted;
  converted.reserve(receipts.size());
  for (const Receipt& receipt : receipts) {
    converted.push_back(convert_receipt(receipt));
  }
  return converted;
}

template <typename Callback>
Status invoke_callback(const char* name, Callback callback) {
  pullwire_set_last_error(PULLWIRE_OK, "no message");
  const pullwire_status status = callback();
  if (status == PULLWIRE_OK) {
    return {};
  }
  const bool is_error_code =
      status >= PULLWIRE_INVALID_ARGUMENT && status <= PULLWIRE_STORE_UNAVAILABLE;
  return Error{is_error_code ? static_cast<ErrorCode>(status) : ErrorCode::storage,
               fmt::format("{} failed: {}", name, pullwire_get_last_error())};
}

template <typename Callback>
Result<SenderReceipts> load_receipts(const char* name, Callback callback) {
  std::uint64_t epoch = 0;
  pullwire_receipt_list list;
  if (const Status status = invoke_callback(name, [&] { return callback(&epoch, &list); });
      !status) {
    return status.error();
  }
  if (!list.is_complete) {
    return Error{ErrorCode::storage, fmt::format("{} could not append a receipt", name)};
  }
  return SenderReceipts{epoch, std::move(list.receipts)};
}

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

  Result<SenderReceipts> attach_sender(const std::string& sender_name,
                                       const UniqueId& receiver_id) override {
    const pullwire_id id = convert_id(receiver_id);
    return load_receipts("attach_sender", [&](auto* epoch, auto* list) {
      return callbacks_.attach_sender(callbacks_.context, sender_name.c_str(), &id, epoch, list);
    });
  }

  Result<SenderReceipts> load_sender(const std::string& sender_name) override {
    return load_receipts("load_sender", [&](auto* epoch, auto* list) {
      return callbacks_.load_sender(callbacks_.context, sender_name.c_str(), epoch, list);
    });
  }

  Result<std::optional<std::uint64_t>> count_takeovers(const UniqueId& receiver_id) override {
    if (callbacks_.count_takeovers == nullptr) {
      return ReceiptStore::count_takeovers(receiver_id);
    }
    const pullwire_id id = convert_id(receiver_id);
    std::uint64_t count = 0;
    const Status status = invoke_callback("count_takeovers", [&] {
      return callbacks_.count_takeovers(callbacks_.context, &id, &count);
    });
    if (!status) {
      return status.error();
    }
    return std::optional(count);
  }

  Status commit_receipts(std::span<const Receipt> receipts,
                         std::span<const ReceiptCompaction> compactions) override {
    const auto added = convert_receipts(receipts);
    std::vector<std::vector<pullwire_receipt>> summaries;
    std::vector<pullwire_receipt_compaction> converted;
    for (const ReceiptCompaction& compaction : compactions) {
      const auto& summary = summaries.emplace_back(convert_receipts(compaction.summary));
      converted.push_back({compaction.sender_name.c_str(), convert_id(compaction.stream_id),
                           compaction.below, summary.data(), summary.size()});
    }
    return invoke_callback("commit_receipts", [&] {
      return callbacks_.commit_receipts(callbacks_.context, added.data(), added.size(),
                                        converted.data(), converted.size());
    });
  }

 private:
  pullwire_receipt_store_callbacks callbacks_;
};

}  // namespace

pullwire_receipt convert_receipt(const Receipt& receipt) {
  return {.sender_name = receipt.sender_name.c_str(),
          .stream_id = convert_id(receipt.stream_id),
          .stream_index = receipt.stream_index,
          .begin = receipt.sequences.begin,
          .end = receipt.sequences.end,
          .verdict = static_cast<pullwire_verdict>(receipt.verdict),
          .has_tag = receipt.tag.has_value(),
          .tag = receipt.tag.value_or(0),
          .rejection_code = receipt.rejection_code,
          .rejection_reason = receipt.rejection_reason.c_str(),
          .rejection_reason_size = receipt.rejection_reason.size()};
}

Receipt convert_receipt(const pullwire_receipt& receipt) {
  const auto verdict = std::bit_cast<unsigned>(receipt.verdict);
  if (verdict > PULLWIRE_VERDICT_FORGOTTEN) {
    throw std::invalid_argument(fmt::format("verdict is {}; expected 0, 1 or 2", verdict));
  }
  return {.sender_name = read_string(receipt.sender_name, "sender_name"),
          .stream_id = convert_id(receipt.stream_id),
          .stream_index = receipt.stream_index,
          .sequences = {receipt.begin, receipt.end},
          .verdict = static_cast<Verdict>(verdict),
          .tag = read_bool(receipt.has_tag) ? std::optional(receipt.tag) : std::nullopt,
          .rejection_code = receipt.rejection_code,
          .rejection_reason =
              std::string(read_reason(receipt.rejection_reason, receipt.rejection_reason_size))};
}

// GCC does not apply the visibility of the header to a definition in another namespace.
#pragma GCC visibility push(default)
extern "C" {

pullwire_status pullwire_receipt_store_open_memory(pullwire_receipt_store** store) {
  return call_guarded([&] { *store = new pullwire_receipt_store{ReceiptStore::in_memory()}; });
}

pullwire_status pullwire_receipt_store_open_directory(const char* directory,
                                                      pullwire_receipt_store** store) {
  return call_guarded([&]() -> Status {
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
    // In version 0.1.0, the struct ended before `count_takeovers`.
    constexpr std::size_t kFirstSize = offsetof(pullwire_receipt_store_callbacks, count_takeovers);
    check_not_null(callbacks, "callbacks");
    pullwire_receipt_store_callbacks source{};
    if (callbacks->struct_size == kFirstSize) {
      std::memcpy(&source, callbacks, kFirstSize);
    } else {
      source = read_options(callbacks);
    }
    if (source.attach_sender == nullptr || source.load_sender == nullptr ||
        source.commit_receipts == nullptr) {
      throw std::invalid_argument("attach_sender, load_sender and commit_receipts are required");
    }
    *store = new pullwire_receipt_store{std::make_shared<CallbackReceiptStore>(source)};
  });
}

void pullwire_receipt_store_free(pullwire_receipt_store* store) {
  delete store;
}

pullwire_status pullwire_receipt_list_append(pullwire_receipt_list* receipts,
                                             const pullwire_receipt* receipt) {
  const pullwire_status status = call_guarded([&] {
    check_not_null(receipt, "receipt");
    receipts->receipts.push_back(convert_receipt(*receipt));
  });
  receipts->is_complete = receipts->is_complete && status == PULLWIRE_OK;
  return status;
}

}  // extern "C"
#pragma GCC visibility pop

}  // namespace pullwire::c_api
