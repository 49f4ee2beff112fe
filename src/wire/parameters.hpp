// Lists of type-length-value parameters, the encoding of everything that an attach exchanges.
#pragma once

#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/byte_io.hpp"
#include "base/interval_set.hpp"

namespace pullwire {

/// A type that never gets a meaning. Each list has one, so that every reader must skip unknown
/// ones.
inline constexpr std::uint64_t kGreaseParameterType = 63;

/// Appends the values that ByteReader reads to a buffer that grows.
class ValueWriter {
 public:
  void write_bytes(std::span<const std::byte> bytes) {
    bytes_.insert(bytes_.end(), bytes.begin(), bytes.end());
  }
  void write_id(const UniqueId& id) { write_bytes(std::as_bytes(std::span(id.bytes))); }
  void write_varint(std::uint64_t value);
  /// Writes the range's distance from `base`, and its length.
  void write_range(SequenceRange range, std::uint64_t base = 0);
  std::vector<std::byte> take_bytes() { return std::move(bytes_); }

 private:
  std::vector<std::byte> bytes_;
};

SequenceRange read_range(ByteReader& reader, std::uint64_t base = 0);
/// These read the rest of a value.
IntervalSet read_interval_set(ByteReader& reader);
std::vector<std::byte> read_remaining_bytes(ByteReader& reader);
std::string read_remaining_text(ByteReader& reader, std::size_t max_size);

/// `Type` is an enumeration of the list's parameter types. An empty optional writes nothing.
template <typename Type>
class ParameterWriter {
 public:
  ParameterWriter() { add_parameter(static_cast<Type>(kGreaseParameterType), std::uint64_t{0}); }

  void add_parameter(Type type, std::span<const std::byte> bytes) {
    list_.write_varint(static_cast<std::uint64_t>(type));
    list_.write_varint(bytes.size());
    list_.write_bytes(bytes);
  }
  void add_parameter(Type type, std::string_view text) {
    add_parameter(type, std::as_bytes(std::span(text)));
  }
  void add_parameter(Type type, const UniqueId& id) {
    add_parameter(type, std::as_bytes(std::span(id.bytes)));
  }
  void add_parameter(Type type, std::uint64_t number) {
    ValueWriter value;
    value.write_varint(number);
    add_parameter(type, value.take_bytes());
  }
  void add_parameter(Type type, const IntervalSet& set) {
    ValueWriter value;
    std::uint64_t base = 0;
    for (const Interval& range : set) {
      value.write_range(range, std::exchange(base, range.end));
    }
    add_parameter(type, value.take_bytes());
  }
  template <typename T>
  void add_parameter(Type type, const std::optional<T>& value) {
    if (value) {
      add_parameter(type, *value);
    }
  }
  /// A flag is set if it is present.
  void add_flag(Type type, bool is_set) {
    if (is_set) {
      add_parameter(type, std::string_view());
    }
  }

  std::vector<std::byte> take_bytes() { return list_.take_bytes(); }

 private:
  ValueWriter list_;
};

/// Calls `read_value(type, value_reader)` for each parameter in the rest of `reader`, which becomes
/// invalid if a value is. What `read_value` leaves unread is ignored.
template <typename Type, typename Function>
void read_parameters(ByteReader& reader, const Function& read_value) {
  static_assert(std::is_same_v<std::underlying_type_t<Type>, std::uint64_t>);
  while (reader.get_remaining() != 0) {
    const auto type = static_cast<Type>(reader.read_varint());
    ByteReader value(reader.read_bytes(reader.read_varint()));
    read_value(type, value);
    if (!value.is_valid()) {
      reader.mark_invalid();
    }
  }
}

}  // namespace pullwire
