// Passes structs between C and Java by field name, so that Java holds no offset and no size.
#pragma once

#include <pullwire/pullwire.h>

#include <concepts>
#include <limits>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

namespace pullwire::java {

/// Becomes a PullwireException.
struct Failure {
  pullwire_status status;
  std::string message;
};

/// Throws the thread's last error unless `status` is PULLWIRE_OK.
void check_status(pullwire_status status);

/// The result of `String.hashCode` for the name of a record's component.
struct FieldName {
  /// `name` is in snake case.
  consteval FieldName(const char* name) {  // NOLINT(google-explicit-constructor)
    for (bool is_word_start = false; *name != '\0'; is_word_start = *name++ == '_') {
      hash = *name == '_' ? hash : (31 * hash) + *name + (is_word_start ? 'A' - 'a' : 0);
    }
  }
  std::uint32_t hash = 0;
};

/// Bytes that Java copies from their address, which must stay valid until it has decoded them.
struct BorrowedBytes {
  const void* data;
  std::size_t size;
};

/// An `Instant`, as the sum of two times since 1970.
struct Time {
  std::int64_t seconds = 0;
  std::int64_t nanoseconds = 0;
};

template <typename T>
struct OptionalValue {
  bool is_present;
  T value;
};

/// Writes what RecordDecoder.java reads. An overload of `encode_fields` writes each struct.
class RecordEncoder {
 public:
  RecordEncoder() { bytes_.reserve(kInitialCapacity); }

  template <typename T>
  void write_field(FieldName name, const T& value) {
    append_bytes(name.hash);
    write_value(value);
  }

  template <typename T>
  void write_value(const T& value) {
    if constexpr (std::integral<T> || std::is_enum_v<T>) {
      append_bytes(static_cast<std::int64_t>(value));
    } else if constexpr (std::convertible_to<T, std::string_view>) {
      write_value(std::string_view(value).size());
      bytes_.append(value);
    } else if constexpr (std::is_pointer_v<T>) {
      write_value(*value);
    } else if constexpr (std::ranges::sized_range<T>) {
      write_value(value.size());
      for (const auto& element : value) {
        write_value(element);
      }
    } else {
      encode_fields(*this, value);
    }
  }
  template <typename T>
  void write_value(const OptionalValue<T>& optional) {
    write_value(optional.is_present);
    if (optional.is_present) {
      write_value(optional.value);
    }
  }
  void write_value(const Time& time) {
    write_value(time.seconds);
    write_value(time.nanoseconds);
  }
  void write_value(const BorrowedBytes& bytes) {
    write_value(~bytes.size);
    write_value(reinterpret_cast<std::uintptr_t>(bytes.data));
  }
  /// A C callback that appends a struct to a sequence without a count.
  template <typename T>
  static void append_record(void* encoder, const T* record) {
    static_cast<RecordEncoder*>(encoder)->write_value(*record);
  }

  std::string take_bytes() { return std::move(bytes_); }

 private:
  /// Holds a typical message or completion.
  static constexpr std::size_t kInitialCapacity = 512;

  template <typename T>
  void append_bytes(T value) {
    bytes_.append(reinterpret_cast<const char*>(&value), sizeof value);
  }

  std::string bytes_;
};

template <typename T>
std::string encode_value(const T& value) {
  RecordEncoder encoder;
  encoder.write_value(value);
  return encoder.take_bytes();
}

/// Writes the values without their count.
std::string encode_sequence(auto values) {
  RecordEncoder encoder;
  for (const auto& value : values) {
    encoder.write_value(value);
  }
  return encoder.take_bytes();
}

/// The tree of named values that Options.java has written. An overload of `decode_fields` reads
/// each struct, whose pointers refer to this object.
class Options {
 public:
  explicit Options(std::string_view bytes) { parse_node(bytes); }

  /// Fails if Java has set an option that `decode_fields` does not read.
  template <typename T>
  T decode_value() {
    T value{};
    if constexpr (std::same_as<T, const char*>) {
      value = text_.c_str();
    } else if constexpr (std::is_pointer_v<T>) {
      value = reinterpret_cast<T>(integer_);
    } else if constexpr (std::integral<T>) {
      check_range(std::numeric_limits<T>::max());
      value = static_cast<T>(integer_);
    } else {
      if constexpr (requires { value.struct_size; }) {
        value.struct_size = sizeof value;
      }
      decode_fields(*this, value);
      check_children_read();
    }
    return value;
  }

  /// These two leave their output unchanged if the option is not set.
  template <typename T>
  void read_field(std::string_view name, T& field) {
    if (Options* child = find_child(name)) {
      field = child->decode_value<T>();
    }
  }
  template <typename T>
  void read_array(std::string_view name, const T*& items, std::size_t& count) {
    if (Options* child = find_child(name)) {
      const auto array = std::make_shared<std::vector<T>>();
      for (Options& element : child->children_) {
        array->push_back(element.decode_value<T>());
      }
      child->array_ = array;
      items = array->data();
      count = array->size();
    }
  }

 private:
  Options() = default;
  void parse_node(std::string_view& bytes);
  Options* find_child(std::string_view name);
  void check_range(std::uint64_t max_value) const;
  void check_children_read() const;

  std::string name_;
  std::int64_t integer_ = 0;
  std::string text_;
  std::vector<Options> children_;
  bool is_read_ = false;
  std::shared_ptr<const void> array_;
};

}  // namespace pullwire::java
