// A call of the receipt store, which the protocol core leaves to its host.
#pragma once

#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "base/time.hpp"
#include "pullwire/receipts.hpp"

namespace pullwire {

class StoreRequest {
 public:
  virtual ~StoreRequest() = default;
  /// May block, and may run on any thread. It uses only `store` and the request's own data.
  virtual void execute(ReceiptStore& store) = 0;
  /// Gives the result of `execute` to the request's source, under that source's threading rules.
  virtual void complete(Instant now) = 0;
};

/// Returns a request that calls `function(store, operations)`, and at its completion
/// `handler(now, operations, result)`.
template <typename Operation, typename Value, typename Handler>
std::unique_ptr<StoreRequest> make_store_request(
    Result<Value> (*function)(ReceiptStore&, std::span<const Operation>),
    std::vector<Operation> operations, Handler handler) {
  struct Request final : StoreRequest {
    Request(decltype(function) new_function, std::vector<Operation> new_operations,
            Handler new_handler)
        : call(new_function), input(std::move(new_operations)), finish(std::move(new_handler)) {}
    void execute(ReceiptStore& store) override { result = call(store, input); }
    void complete(Instant now) override { finish(now, input, result.value()); }

    decltype(function) call;
    std::vector<Operation> input;
    Handler finish;
    std::optional<Result<Value>> result;
  };
  return std::make_unique<Request>(function, std::move(operations), std::move(handler));
}

}  // namespace pullwire
