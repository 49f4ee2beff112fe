// Loads an outbox fixture for a fake disk.
#pragma once

#include <fstream>

#include "lab/fake_disk/fake_disk.hpp"
#include "tests/store/store_helpers.hpp"

namespace pullwire {

/// Returns the files of the fixture `name` under the directory "/outbox".
inline lab::DiskImage read_fixture_image(const std::string& name) {
  lab::DiskImage image;
  for (const auto& entry : std::filesystem::directory_iterator(get_fixture_path(name))) {
    std::vector<std::byte>& bytes = image["/outbox" / entry.path().filename()];
    bytes.resize(entry.file_size());
    std::ifstream(entry.path()).read(reinterpret_cast<char*>(bytes.data()), std::ssize(bytes));
  }
  return image;
}

}  // namespace pullwire
