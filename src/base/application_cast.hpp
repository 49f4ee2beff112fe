// A `dynamic_cast` for objects whose class the application may have defined.
#pragma once

#include <cstring>
#include <type_traits>

namespace pullwire {

/// Like `dynamic_cast<Target*>(&object)`, and null for a class that was compiled with `-fno-rtti`.
template <typename Target, typename Source>
Target* cast_application_object(Source& object) {
  static_assert(std::is_polymorphic_v<Source>);
  // In the Itanium C++ ABI, such an object starts with its vtable pointer, and the entry before the
  // one that it points to is the `std::type_info`. Without RTTI it is null, which `dynamic_cast`
  // would dereference.
  const void* const* vtable = nullptr;
  std::memcpy(&vtable, static_cast<const void*>(&object), sizeof(vtable));
  return vtable[-1] != nullptr ? dynamic_cast<Target*>(&object) : nullptr;
}

}  // namespace pullwire
