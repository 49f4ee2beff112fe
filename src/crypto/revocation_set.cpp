#include "crypto/revocation_set.hpp"

#include <fmt/format.h>
#include <openssl/err.h>

#include <algorithm>
#include <array>

namespace pullwire {
namespace {

bool has_same_key(const X509* first, const X509* second) {
  return EVP_PKEY_eq(X509_get0_pubkey(first), X509_get0_pubkey(second)) == 1;
}

bool are_related(X509* first, X509* second) {
  return has_same_key(first, second) || is_issued_by(first, second) || is_issued_by(second, first);
}

std::vector<std::string_view> list_serial_numbers(X509_CRL* list) {
  std::vector<std::string_view> serial_numbers;
  const auto* entries = X509_CRL_get_REVOKED(list);
  for (int index = 0; index < sk_X509_REVOKED_num(entries); ++index) {
    serial_numbers.push_back(
        get_asn1_bytes(X509_REVOKED_get0_serialNumber(sk_X509_REVOKED_value(entries, index))));
  }
  return serial_numbers;
}

// A CA may divide its revocations among lists with different values of this extension.
std::string_view get_scope(const X509_CRL* list) {
  const int index = X509_CRL_get_ext_by_NID(list, NID_issuing_distribution_point, -1);
  return index < 0 ? "" : get_asn1_bytes(X509_EXTENSION_get_data(X509_CRL_get_ext(list, index)));
}

bool supersedes_list(const X509_CRL* list, const X509_CRL* previous) {
  if (get_scope(list) != get_scope(previous) ||
      X509_CRL_get_ext_by_NID(list, NID_delta_crl, -1) >= 0) {
    return false;
  }
  const std::uint64_t number = get_list_number(list);
  const std::uint64_t previous_number = get_list_number(previous);
  if (number != 0 && previous_number != 0) {
    return number > previous_number;
  }
  return ASN1_TIME_compare(X509_CRL_get0_lastUpdate(list), X509_CRL_get0_lastUpdate(previous)) > 0;
}

}  // namespace

std::uint64_t get_list_number(const X509_CRL* list) {
  const OpenSslPointer<ASN1_INTEGER> extension(
      static_cast<ASN1_INTEGER*>(X509_CRL_get_ext_d2i(list, NID_crl_number, nullptr, nullptr)));
  std::uint64_t number = 0;
  if (extension && ASN1_INTEGER_get_uint64(&number, extension.get()) != 1) {
    ERR_clear_error();
    return 0;
  }
  return number;
}

Result<RevocationSet> RevocationSet::create_set(std::vector<OpenSslPointer<X509_CRL>> lists,
                                                Certificates signers) {
  RevocationSet set;
  set.signers_ = std::move(signers);
  for (auto& list : lists) {
    const auto signer = std::ranges::find_if(set.signers_, [&](const auto& candidate) {
      return X509_CRL_verify(list.get(), X509_get0_pubkey(candidate.get())) == 1;
    });
    ERR_clear_error();
    if (signer == set.signers_.end()) {
      return Error{ErrorCode::authentication, "a revocation list is signed by no certificate"};
    }
    // A look-up would otherwise sort the entries while another thread reads them.
    sk_X509_REVOKED_sort(X509_CRL_get_REVOKED(list.get()));
    set.add_list(std::move(list), signer->get());
  }
  return set;
}

void RevocationSet::add_list(OpenSslPointer<X509_CRL> list, X509* signer) {
  for (const std::string_view serial_number : list_serial_numbers(list.get())) {
    serial_numbers_.emplace(serial_number);
  }
  lists_.push_back({std::move(list), signer});
}

Result<RevocationSet> RevocationSet::parse_pem(std::string_view pem) {
  if (pem.empty()) {
    return RevocationSet();
  }
  auto lists = parse_revocation_lists(pem, "the receipt store");
  auto signers = parse_certificates(pem, "the receipt store");
  if (!lists || !signers) {
    return lists ? signers.error() : lists.error();
  }
  return create_set(std::move(*lists), std::move(*signers));
}

std::string RevocationSet::encode_pem() const {
  std::set<std::string> blocks;
  for (const SignedList& entry : lists_) {
    blocks.insert(
        write_pem([&](BIO* stream) { return PEM_write_bio_X509_CRL(stream, entry.list.get()); }));
    for (X509* related : list_reachable(entry.signer, list_pointers(signers_), are_related)) {
      blocks.insert(write_pem([&](BIO* stream) { return PEM_write_bio_X509(stream, related); }));
    }
  }
  return fmt::to_string(fmt::join(blocks, ""));
}

void RevocationSet::copy_lists(const RevocationSet& source, const RevocationSet& excluded) {
  const auto add_signer = [this](X509* certificate) {
    const auto found = std::ranges::find_if(
        signers_, [&](const auto& signer) { return X509_cmp(signer.get(), certificate) == 0; });
    if (found != signers_.end()) {
      return found->get();
    }
    X509_up_ref(certificate);
    return signers_.emplace_back(certificate).get();
  };
  std::ranges::for_each(list_pointers(source.signers_), add_signer);
  for (const SignedList& entry : source.lists_) {
    if (!excluded.covers_list(entry)) {
      X509_CRL_up_ref(entry.list.get());
      add_list(OpenSslPointer<X509_CRL>(entry.list.get()), add_signer(entry.signer));
    }
  }
}

RevocationSet RevocationSet::subtract_lists(const RevocationSet& other) const {
  RevocationSet result;
  result.copy_lists(*this, other);
  return result;
}

RevocationSet RevocationSet::merge_lists(const RevocationSet& other) const {
  RevocationSet result = other.subtract_lists(*this);
  result.copy_lists(*this, {});
  return result;
}

bool RevocationSet::is_revoked(const std::vector<X509*>& path) const {
  // Two CAs of one name have separate serial numbers, unless certificates relate their keys: those
  // are one CA that has changed its key.
  const auto is_of_namesake = [&](const SignedList& entry, const X509* certificate) {
    if (X509_check_ca(entry.signer) == 0 || X509_NAME_cmp(X509_CRL_get_issuer(entry.list.get()),
                                                          X509_get_issuer_name(certificate)) != 0) {
      return false;
    }
    std::vector<X509*> candidates = list_pointers(signers_);
    candidates.insert(candidates.end(), path.begin(), path.end());
    return std::ranges::count(list_reachable(entry.signer, candidates, are_related), certificate) ==
           0;
  };
  return std::ranges::any_of(lists_, [&](const SignedList& entry) {
    return std::ranges::any_of(path, [&](X509* certificate) {
      // OpenSSL matches the issuer's name, also that of an entry in an indirect list.
      return X509_CRL_get0_by_cert(entry.list.get(), nullptr, certificate) == 1 &&
             !is_of_namesake(entry, certificate);
    });
  });
}

bool RevocationSet::covers_list(const SignedList& previous) const {
  std::set<std::string_view> serial_numbers;
  for (const SignedList& entry : lists_) {
    if (has_same_key(entry.signer, previous.signer)) {
      if (supersedes_list(entry.list.get(), previous.list.get())) {
        return true;
      }
      const auto entries = list_serial_numbers(entry.list.get());
      serial_numbers.insert(entries.begin(), entries.end());
    }
  }
  return std::ranges::all_of(list_serial_numbers(previous.list.get()), [&](std::string_view entry) {
    return serial_numbers.contains(entry);
  });
}

Status RevocationSet::check_succession(const RevocationSet& previous) const {
  for (const SignedList& entry : previous.lists_) {
    // A peer can present the signer and its issuers.
    const bool is_signer_known = std::ranges::any_of(
        list_reachable(entry.signer, list_pointers(previous.signers_), is_issued_by),
        [&](X509* certificate) {
          return std::ranges::any_of(signers_, [&](const auto& signer) {
            return has_same_key(signer.get(), certificate) ||
                   is_issued_by(certificate, signer.get());
          });
        });
    if (is_signer_known && !covers_list(entry)) {
      std::array<char, 256> name{};
      X509_NAME_oneline(X509_CRL_get_issuer(entry.list.get()), name.data(), name.size());
      return Error{ErrorCode::authentication,
                   fmt::format("revocation_list would readmit a revoked certificate: the list of "
                               "{} is absent, or is not newer than the one in use",
                               name.data())};
    }
  }
  return {};
}

}  // namespace pullwire
