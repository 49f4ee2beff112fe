#include "jni_calls.hpp"

#include <pthread.h>

#include <array>
#include <csignal>

namespace pullwire::java {
namespace {

JavaVM* java_machine = nullptr;
/// A library thread cannot look it up, because it has no class loader.
jclass exception_class = nullptr;

/// Library threads block all signals, but Java code needs these for its safepoints and null checks.
void unblock_java_signals() {
  sigset_t signals{};
  sigemptyset(&signals);
  for (const int signal_number : {SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGUSR2}) {
    sigaddset(&signals, signal_number);
  }
  pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
}

struct ThreadAttachment {
  ~ThreadAttachment() {
    if (is_attached) {
      unblock_java_signals();
      java_machine->DetachCurrentThread();
    }
  }
  bool is_attached = false;
};

void throw_failure(JNIEnv* environment, pullwire_status status, std::string_view message) {
  jmethodID constructor = environment->GetMethodID(exception_class, "<init>", "(I[B)V");
  jobject exception = environment->NewObject(exception_class, constructor, jint{status},
                                             make_byte_array(environment, message));
  if (environment->ExceptionCheck() == 0) {
    environment->Throw(static_cast<jthrowable>(exception));
  }
}

bool register_methods(JNIEnv* environment, jclass owner, const std::vector<NativeMethod>& methods) {
  std::vector<JNINativeMethod> entries;
  for (const auto& [name, signature, function] : methods) {
    entries.push_back({const_cast<char*>(name), const_cast<char*>(signature.c_str()), function});
  }
  return environment->RegisterNatives(owner, entries.data(), entries.size()) == JNI_OK;
}

}  // namespace

JNIEnv* find_environment() {
  void* environment = nullptr;
  java_machine->GetEnv(&environment, JNI_VERSION_10);
  return static_cast<JNIEnv*>(environment);
}

JNIEnv* attach_thread() {
  thread_local ThreadAttachment attachment;
  unblock_java_signals();
  if (find_environment() == nullptr) {
    std::array<char, 16> name{};
    pthread_getname_np(pthread_self(), name.data(), name.size());
    JavaVMAttachArgs arguments{.version = JNI_VERSION_10, .name = name.data()};
    void* environment = nullptr;
    attachment.is_attached =
        java_machine->AttachCurrentThreadAsDaemon(&environment, &arguments) == JNI_OK;
  }
  return find_environment();
}

void delete_global_reference(jobject reference) {
  if (JNIEnv* environment = attach_thread()) {
    environment->DeleteGlobalRef(reference);
  }
}

void throw_java_exception(JNIEnv* environment) noexcept {
  try {
    try {
      throw;
    } catch (const Failure& failure) {
      throw_failure(environment, failure.status, failure.message);
    } catch (const std::bad_alloc& error) {
      throw_failure(environment, PULLWIRE_OUT_OF_MEMORY, error.what());
    } catch (const std::exception& error) {
      throw_failure(environment, PULLWIRE_INTERNAL, error.what());
    }
  } catch (const PendingException&) {
    return;
  }
}

std::string read_byte_array(JNIEnv* environment, jbyteArray array) {
  std::string bytes(environment->GetArrayLength(array), '\0');
  environment->GetByteArrayRegion(array, 0, bytes.size(), reinterpret_cast<jbyte*>(bytes.data()));
  return bytes;
}

jbyteArray make_byte_array(JNIEnv* environment, std::string_view bytes) {
  if (!std::in_range<jsize>(bytes.size())) {
    throw std::bad_alloc();
  }
  jbyteArray array = environment->NewByteArray(bytes.size());
  if (array == nullptr) {
    throw PendingException();
  }
  environment->SetByteArrayRegion(array, 0, bytes.size(),
                                  reinterpret_cast<const jbyte*>(bytes.data()));
  return array;
}

// NOLINTNEXTLINE(readability-identifier-naming): JNI defines the name.
extern "C" JNIEXPORT jint JNI_OnLoad(JavaVM* machine, void* /*reserved*/) {
  java_machine = machine;
  JNIEnv* environment = find_environment();
  exception_class = static_cast<jclass>(
      environment->NewGlobalRef(environment->FindClass("org/pullwire/PullwireException")));
  jclass owner = environment->FindClass("org/pullwire/Native");
  for (const auto list_methods :
       {list_endpoint_methods, list_sender_methods, list_completion_methods, list_receiver_methods,
        list_consumer_methods, list_driver_methods, list_fleet_methods}) {
    if (!register_methods(environment, owner, list_methods())) {
      return JNI_ERR;
    }
  }
  return JNI_VERSION_10;
}

}  // namespace pullwire::java
