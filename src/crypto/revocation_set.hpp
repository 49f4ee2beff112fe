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

  bool is_revoked(X509* certificate, const X509* issuer) const;
  /// Whether any list has an entry with the bytes `serial_number`, for whichever issuer.
  bool contains_serial_number(std::string_view serial_number) const {
    return serial_numbers_.contains(serial_number);
  }
  /// Fails if this set drops a revocation of `previous` without a newer list from the same signer.
  /// Ignores the lists of signers that this set does not know.
  Status check_succession(const RevocationSet& previous) const;

 private:
  struct SignedList {
    OpenSslPointer<X509_CRL> list;
    /// One of `signers_`.
    X509* signer = nullptr;
  };

  bool covers_list(const SignedList& previous) const;

  Certificates signers_;
  std::vector<SignedList> lists_;
  std::set<std::string, std::less<>> serial_numbers_;
};

/// Returns the value of the CRL number extension, or 0.
std::uint64_t get_list_number(const X509_CRL* list);

}  // namespace pullwire
