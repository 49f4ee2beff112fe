// Finds the inputs that an outbox holds to their end, so that they are not sent twice.
#pragma once

#include "send/recovered_files.hpp"
#include "send/send_settings.hpp"
#include "send/transfer_ledger.hpp"

namespace pullwire::tool {

class AdoptableFiles {
 public:
  explicit AdoptableFiles(const SendSettings& settings) : settings_(settings) {}

  /// Ignores a file whose last part gets no completion, or has another --raw or --header than this
  /// run. `file` must outlive this object.
  void add_file(const RecoveredFile& file, const std::shared_ptr<Transfer>& transfer);
  /// Links `input` to the transfer that has its content. Returns false if there is none.
  /// Throws std::runtime_error if `input` cannot be read.
  bool adopt_input(const InputFile& input);

 private:
  struct Candidate {
    const RecoveredFile* file;
    std::shared_ptr<Transfer> transfer;
  };

  const SendSettings& settings_;
  std::map<std::uint64_t, std::vector<Candidate>> candidates_by_prefix_;
  /// Those of release 0.1.0, whose transfer identifiers are random. A raw file has no name.
  std::map<std::pair<std::string, std::uint64_t>, std::vector<Candidate>>
      candidates_by_name_and_size_;
};

}  // namespace pullwire::tool
