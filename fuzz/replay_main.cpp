// Runs a fuzzer without libFuzzer: on each file that is named, then on seeded random inputs.
#include <fstream>
#include <iterator>

#include "base/check.hpp"
#include "fuzz/fuzz_input.hpp"
#include "lab/fake_crypto/fake_random.hpp"

int main(int argument_count, char** arguments) {
  for (const char* path : std::span(arguments, argument_count).subspan(1)) {
    std::ifstream file(path, std::ios::binary);
    PW_CHECK(file.is_open());
    const std::vector<std::uint8_t> input(std::istreambuf_iterator<char>(file), {});
    LLVMFuzzerTestOneInput(input.data(), input.size());
  }
  pullwire::FakeRandom random(1);
  for (std::size_t size = 1; size < 1000; size += 5) {
    LLVMFuzzerTestOneInput(reinterpret_cast<const std::uint8_t*>(random.draw_bytes(size).data()),
                           size);
  }
}
