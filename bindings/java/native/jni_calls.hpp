// Calls between Java and C++. Each JNI signature is derived from the C++ types, so a method whose
// Java declaration differs fails when the library loads.
#pragma once

#include <jni.h>

#include <optional>

#include "encoding.hpp"

namespace pullwire::java {

/// Unwinds the C++ stack while a Java exception is pending.
struct PendingException {};

/// Returns null on a thread that is not attached.
JNIEnv* find_environment();
/// Attaches a library thread until it ends. Returns null if the JVM refuses that.
JNIEnv* attach_thread();
/// Works on any thread.
void delete_global_reference(jobject reference);
/// Turns the C++ exception that is being handled into a pending Java exception.
void throw_java_exception(JNIEnv* environment) noexcept;

std::string read_byte_array(JNIEnv* environment, jbyteArray array);
jbyteArray make_byte_array(JNIEnv* environment, std::string_view bytes);

/// Each specialization has the `JavaType` of `T`, its signature, and the conversions.
template <typename T>
struct Mapping;

template <typename T, typename Java, char kCode>
struct ScalarMapping {
  using JavaType = Java;
  static std::string get_signature() { return {kCode}; }
  static T from_java(JNIEnv* /*environment*/, Java value) { return static_cast<T>(value); }
  static Java to_java(JNIEnv* /*environment*/, T value) { return static_cast<Java>(value); }
};

template <std::integral T>
struct Mapping<T> : std::conditional_t<sizeof(T) == 8, ScalarMapping<T, jlong, 'J'>,
                                       ScalarMapping<T, jint, 'I'>> {};
template <>
struct Mapping<bool> : ScalarMapping<bool, jboolean, 'Z'> {};

template <>
struct Mapping<void> {
  using JavaType = void;
  static std::string get_signature() { return "V"; }
};

/// An error becomes an exception.
template <>
struct Mapping<pullwire_status> : Mapping<void> {
  static void to_java(JNIEnv* /*environment*/, pullwire_status status) { check_status(status); }
};

template <typename T>
struct Mapping<T*> : Mapping<jlong> {
  static T* from_java(JNIEnv* /*environment*/, jlong value) { return reinterpret_cast<T*>(value); }
  static jlong to_java(JNIEnv* /*environment*/, T* value) { return reinterpret_cast<jlong>(value); }
};

template <>
struct Mapping<jobject> : ScalarMapping<jobject, jobject, 'L'> {
  static std::string get_signature() { return "Ljava/lang/Object;"; }
};
template <>
struct Mapping<jbyteArray> : ScalarMapping<jbyteArray, jbyteArray, '['> {
  static std::string get_signature() { return "[B"; }
};

template <>
struct Mapping<std::string_view> : Mapping<jbyteArray> {
  static constexpr auto from_java = read_byte_array;  // NOLINT(readability-identifier-naming)
  static constexpr auto to_java = make_byte_array;    // NOLINT(readability-identifier-naming)
};
template <>
struct Mapping<std::string> : Mapping<std::string_view> {};

/// UTF-8 in a byte array, because JNI's own strings have another encoding. It may be null.
template <>
struct Mapping<const char*> : Mapping<jbyteArray> {
  struct Text {
    std::optional<std::string> value;
    operator const char*() const { return value ? value->c_str() : nullptr; }
  };
  static Text from_java(JNIEnv* environment, jbyteArray array) {
    return array == nullptr ? Text{} : Text{read_byte_array(environment, array)};
  }
  static jbyteArray to_java(JNIEnv* environment, const char* text) {
    return text == nullptr ? nullptr : make_byte_array(environment, text);
  }
};

template <>
struct Mapping<Options> : Mapping<jbyteArray> {
  static Options from_java(JNIEnv* environment, jbyteArray array) {
    return Options(read_byte_array(environment, array));
  }
};

/// Handles, or other values of 64 bits.
template <typename T>
struct Mapping<std::vector<T>> {
  static_assert(sizeof(T) == sizeof(jlong));  // NOLINT(bugprone-sizeof-expression)
  using JavaType = jlongArray;
  static std::string get_signature() { return "[J"; }
  static std::vector<T> from_java(JNIEnv* environment, jlongArray array) {
    std::vector<T> values(environment->GetArrayLength(array));
    environment->GetLongArrayRegion(array, 0, values.size(),
                                    reinterpret_cast<jlong*>(values.data()));
    return values;
  }
  static jlongArray to_java(JNIEnv* environment, const std::vector<T>& values) {
    jlongArray array = environment->NewLongArray(values.size());
    if (array == nullptr) {
      throw PendingException();
    }
    environment->SetLongArrayRegion(array, 0, values.size(),
                                    reinterpret_cast<const jlong*>(values.data()));
    return array;
  }
};

template <typename Result, typename... Parameters>
std::string make_signature() {
  return (std::string("(") + ... + Mapping<Parameters>::get_signature()) + ")" +
         Mapping<Result>::get_signature();
}

/// A static method of Native.java.
struct NativeMethod {
  const char* name;
  std::string signature;
  void* function;
};

template <auto kFunction, typename Result, typename... Parameters>
auto call_native(JNIEnv* environment, jclass /*owner*/,
                 typename Mapping<Parameters>::JavaType... arguments) ->
    typename Mapping<Result>::JavaType {
  using JavaResult = typename Mapping<Result>::JavaType;
  try {
    if constexpr (std::is_void_v<Result>) {
      return kFunction(Mapping<Parameters>::from_java(environment, arguments)...);
    } else {
      return Mapping<Result>::to_java(
          environment, kFunction(Mapping<Parameters>::from_java(environment, arguments)...));
    }
  } catch (...) {
    throw_java_exception(environment);
    return JavaResult();
  }
}

/// Makes the C or C++ function `kFunction` the method `name`.
template <auto kFunction>
NativeMethod bind_method(const char* name) {
  return [name]<typename Result, typename... Parameters>(Result (*)(Parameters...)) {
    return NativeMethod{
        name, make_signature<Result, std::decay_t<Parameters>...>(),
        reinterpret_cast<void*>(call_native<kFunction, Result, std::decay_t<Parameters>...>)};
  }(kFunction);
}

/// Calls a method that returns a boolean, from any thread. Returns false if the call fails.
template <typename... Arguments>
bool call_java(jobject object, const char* name, const Arguments&... arguments) noexcept {
  constexpr jint kLocalReferenceCount = 16;
  JNIEnv* environment = attach_thread();
  if (environment == nullptr) {
    return false;
  }
  bool result = false;
  if (environment->PushLocalFrame(kLocalReferenceCount) == JNI_OK) {
    try {
      jmethodID method = environment->GetMethodID(environment->GetObjectClass(object), name,
                                                  make_signature<bool, Arguments...>().c_str());
      result = method != nullptr &&
               environment->CallBooleanMethod(
                   object, method, Mapping<Arguments>::to_java(environment, arguments)...) != 0;
    } catch (...) {
      throw_java_exception(environment);
    }
    environment->PopLocalFrame(nullptr);
  }
  if (environment->ExceptionCheck() != 0) {
    // This also clears the exception.
    environment->ExceptionDescribe();
    return false;
  }
  return result;
}

/// Calls a C function whose last parameter is a new handle, and returns that handle.
template <typename Handle, typename Function, typename... Arguments>
Handle* create_handle(Function function, Arguments... arguments) {
  Handle* handle = nullptr;
  check_status(function(arguments..., &handle));
  return handle;
}

/// Each lists the methods of its source file.
std::vector<NativeMethod> list_endpoint_methods();
std::vector<NativeMethod> list_sender_methods();
std::vector<NativeMethod> list_completion_methods();
std::vector<NativeMethod> list_receiver_methods();
std::vector<NativeMethod> list_consumer_methods();
std::vector<NativeMethod> list_driver_methods();
std::vector<NativeMethod> list_fleet_methods();

}  // namespace pullwire::java
