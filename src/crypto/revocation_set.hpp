// The certificates that a set of revocation lists names.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "crypto/openssl_support.hpp"

namespace pullwire {

/// A certificate is revoked if any list names it. The scope, the dates and the extensions of a list
/// never make it void, and never refuse a certificate that it does not name. Thread-safe when
/// const.
class RevocationSet {
 public:
  /// Fails unless one of `signers` has signed each of `lists`.
  static Result<RevocationSet> create_set(std::vector<OpenSslPointer<X509_CRL>> lists,
                                          Certificates signers);

  /// Takes the result of `encode_pem`.
  static Result<RevocationSet> parse_pem(std::string_view pem);

  /// Returns the lists and the certificates that are related to their signers, in a fixed order.
  std::string encode_pem() const;
  /// Whether any certificate of `path`, which leads from a leaf to an anchor, is revoked.
  bool is_revoked(const std::vector<X509*>& path) const;
  bool is_empty() const { return lists_.empty(); }
  /// Whether any list has an entry with the bytes `serial_number`, for whichever issuer.
  bool contains_serial_number(std::string_view serial_number) const {
    return serial_numbers_.contains(serial_number);
  }
  /// Fails if this set drops a revocation of `previous` without a newer list from the same signer.
  /// Ignores the lists of signers that have no path to one of this set's certificates.
  Status check_succession(const RevocationSet& previous) const;
  /// Returns the lists with a revocation that `other` neither has nor lifts by a newer list.
  RevocationSet subtract_lists(const RevocationSet& other) const;
  /// Returns the lists of this set, and those of `other` that they do not replace.
  RevocationSet merge_lists(const RevocationSet& other) const;

 private:
  struct SignedList {
    OpenSslPointer<X509_CRL> list;
    /// One of `signers_`.
    X509* signer = nullptr;
  };

  void add_list(OpenSslPointer<X509_CRL> list, X509* signer);
  /// Adds the lists of `source` that `excluded` does not cover.
  void copy_lists(const RevocationSet& source, const RevocationSet& excluded);
  bool covers_list(const SignedList& previous) const;

  Certificates signers_;
  std::vector<SignedList> lists_;
  std::set<std::string, std::less<>> serial_numbers_;
};

/// Returns the value of the CRL number extension, or 0.
std::uint64_t get_list_number(const X509_CRL* list);

}  // namespace pullwire
