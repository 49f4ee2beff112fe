// What the calls of an endpoint do in the child of a `fork`.
#pragma once

#include <type_traits>

#include "base/process_bound.hpp"
#include "pullwire/result.hpp"

namespace pullwire {

/// Returns `call()`. For an inherited `runtime` it returns ErrorCode::closed instead, or an empty
/// value if the result cannot hold an error.
template <typename Call>
std::invoke_result_t<Call> call_unless_inherited(const ProcessBound& runtime, Call&& call) {
  using Return = std::invoke_result_t<Call>;
  if (!runtime.is_inherited()) [[likely]] {
    return call();
  }
  if constexpr (std::is_convertible_v<Error, Return>) {
    return Error{ErrorCode::closed, "the endpoint belongs to the parent process; open a new one"};
  } else {
    return Return();
  }
}

}  // namespace pullwire
