#include "crypto/system_random.hpp"

#include <openssl/rand.h>

#include "base/check.hpp"
#include "crypto/exit_guard.hpp"

namespace pullwire {

void SystemRandom::fill_bytes(std::span<std::byte> output) {
  const ExitGuard guard;
  PW_CHECK(RAND_bytes_ex(nullptr, reinterpret_cast<unsigned char*>(output.data()), output.size(),
                         0) == 1);
}

}  // namespace pullwire
