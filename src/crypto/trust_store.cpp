#include "crypto/trust_store.hpp"

#include <fmt/format.h>
#include <openssl/err.h>

#include <algorithm>
#include <limits>
#include <span>

namespace pullwire {
namespace {

// A leaf, four intermediates and an anchor.
constexpr std::size_t kMaxPathSize = 6;
// A peer chooses the certificates, so these bound the work that it can cause.
constexpr int kMaxSearchStepCount = 64;
constexpr int kMaxVerifiedPathCount = 8;

std::string encode_certificate(const X509* certificate) {
  std::string encoding(static_cast<std::size_t>(i2d_X509(certificate, nullptr)), '\0');
  auto* cursor = reinterpret_cast<unsigned char*>(encoding.data());
  i2d_X509(certificate, &cursor);
  return encoding;
}

bool is_wrong_authority(int code) {
  return code == X509_V_ERR_CERT_SIGNATURE_FAILURE ||
         code == X509_V_ERR_UNABLE_TO_GET_ISSUER_CERT_LOCALLY;
}

std::string_view classify_verification_error(int code) {
  switch (code) {
    case X509_V_ERR_CERT_HAS_EXPIRED:
      return "expired certificate";
    case X509_V_ERR_CERT_NOT_YET_VALID:
      return "certificate not yet valid (check both clocks)";
    case X509_V_ERR_CERT_REVOKED:
      return "revoked certificate";
    case X509_V_ERR_HOSTNAME_MISMATCH:
      return "wrong name";
    case X509_V_ERR_INVALID_PURPOSE:
      return "wrong role";
    default:
      return is_wrong_authority(code) ? "wrong CA" : "invalid certificate";
  }
}

VerifiedChain summarize_path(std::string name, const std::vector<X509*>& path) {
  VerifiedChain chain{.name = std::move(name),
                      .expiry_time = std::numeric_limits<std::time_t>::max()};
  for (const X509* certificate : path) {
    chain.anchor_offset = chain.encoding.size();
    chain.encoding += encode_certificate(certificate);
    chain.serial_numbers.emplace_back(get_asn1_bytes(X509_get0_serialNumber(certificate)));
    std::tm expiry{};
    ASN1_TIME_to_tm(X509_get0_notAfter(certificate), &expiry);
    chain.expiry_time = std::min(chain.expiry_time, timegm(&expiry));
  }
  chain.encoding.shrink_to_fit();
  return chain;
}

OpenSslPointer<STACK_OF(X509)> make_stack(std::span<X509* const> certificates) {
  auto stack = adopt_object(sk_X509_new_null());
  for (X509* certificate : certificates) {
    PW_CHECK(X509_add_cert(stack.get(), certificate, X509_ADD_FLAG_UP_REF) == 1);
  }
  return stack;
}

bool is_anchor(X509* certificate, const std::vector<X509*>& authorities,
               const RevocationSet& revocations) {
  return X509_self_signed(certificate, 0) == 1 ||
         std::ranges::none_of(
             list_reachable(certificate, authorities, is_issued_by), [&](X509* issuer) {
               return issuer != certificate &&
                      (X509_self_signed(issuer, 0) == 1 || revocations.is_revoked({issuer}));
             });
}

Certificates decode_chain(const VerifiedChain& chain) {
  Certificates certificates;
  const auto* cursor = reinterpret_cast<const unsigned char*>(chain.encoding.data());
  for (const auto* end = cursor + chain.encoding.size(); cursor != end;) {
    certificates.push_back(adopt_object(d2i_X509(nullptr, &cursor, end - cursor)));
  }
  return certificates;
}

bool may_be_revoked(const VerifiedChain& chain, const RevocationSet& revocations) {
  return std::ranges::any_of(chain.serial_numbers, [&](const std::string& serial_number) {
    return revocations.contains_serial_number(serial_number);
  });
}

}  // namespace

// OpenSSL follows only the first issuer that matches by name, so a cross-certificate or a CA of the
// same name can hide a valid path. This search backtracks, and OpenSSL verifies one path at a time.
class TrustStore::PathSearch {
 public:
  PathSearch(const TrustStore& store, const std::vector<X509*>& presented,
             const ChainRequirements& requirements)
      : store_(&store), requirements_(requirements), path_{presented.front()} {
    for (const auto& authority : store.authorities_) {
      issuers_.push_back(authority.get());
    }
    issuers_.insert(issuers_.end(), presented.begin() + 1, presented.end());
  }

  /// Extends the path to an anchor. If no valid one exists, leaves the path as it was.
  bool complete_path() {  // NOLINT(misc-no-recursion): at most kMaxPathSize levels.
    const auto contains = [](std::span<X509* const> certificates, const X509* certificate) {
      return std::ranges::any_of(
          certificates, [&](const X509* other) { return X509_cmp(other, certificate) == 0; });
    };
    if (contains(std::span(issuers_).first(store_->anchor_count_), path_.back())) {
      const int code = verify_path();
      if (code == X509_V_OK || is_wrong_authority(code_)) {
        code_ = code;
      }
      return code == X509_V_OK;
    }
    for (X509* issuer : issuers_) {
      if (path_.size() < kMaxPathSize && verified_path_count_ < kMaxVerifiedPathCount &&
          X509_check_issued(issuer, path_.back()) == X509_V_OK && !contains(path_, issuer) &&
          ++step_count_ <= kMaxSearchStepCount) {
        path_.push_back(issuer);
        if (complete_path()) {
          return true;
        }
        path_.pop_back();
      }
    }
    return false;
  }

  const std::vector<X509*>& get_path() const { return path_; }
  /// After a failure, returns the cause of the first path that reached its true anchor.
  int get_code() const { return code_; }

 private:
  int verify_path() {
    ++verified_path_count_;
    const auto intermediates = make_stack(std::span(path_).first(path_.size() - 1));
    const auto anchor = make_stack(std::span(path_).last(1));
    const auto context = adopt_object(X509_STORE_CTX_new());
    PW_CHECK(X509_STORE_CTX_init(context.get(), nullptr, path_.front(), intermediates.get()) == 1);
    X509_STORE_CTX_set0_trusted_stack(context.get(), anchor.get());
    if (requirements_.role) {
      X509_STORE_CTX_set_default(
          context.get(), requirements_.role == EndpointRole::sender ? "ssl_client" : "ssl_server");
    }
    X509_VERIFY_PARAM* parameters = X509_STORE_CTX_get0_param(context.get());
    X509_VERIFY_PARAM_set_flags(
        parameters,
        X509_V_FLAG_PARTIAL_CHAIN | (requirements_.ignores_time ? X509_V_FLAG_NO_CHECK_TIME : 0));
    X509_VERIFY_PARAM_set_auth_level(parameters, kSecurityLevel);
    if (!requirements_.name.empty()) {
      X509_VERIFY_PARAM_set_hostflags(
          parameters, X509_CHECK_FLAG_NO_WILDCARDS | X509_CHECK_FLAG_NEVER_CHECK_SUBJECT);
      PW_CHECK(X509_VERIFY_PARAM_set1_host(parameters, requirements_.name.data(),
                                           requirements_.name.size()) == 1);
    }
    if (X509_verify_cert(context.get()) != 1) {
      const int code = X509_STORE_CTX_get_error(context.get());
      return code != X509_V_OK ? code : X509_V_ERR_UNSPECIFIED;
    }
    // OpenSSL may have taken a shorter way through these certificates; that is the verified one.
    if (sk_X509_num(X509_STORE_CTX_get0_chain(context.get())) != std::ssize(path_)) {
      return X509_V_ERR_UNABLE_TO_GET_ISSUER_CERT_LOCALLY;
    }
    const auto& retained = requirements_.retained_revocations;
    const bool is_revoked =
        store_->revocations_.is_revoked(path_) ||
        (retained && !retained->is_empty() &&
         (retained->is_revoked(path_) ||
          !is_anchor(path_.back(), list_pointers(store_->authorities_), *retained)));
    return is_revoked ? X509_V_ERR_CERT_REVOKED : X509_V_OK;
  }

  const TrustStore* store_;
  ChainRequirements requirements_;
  std::vector<X509*> issuers_;
  std::vector<X509*> path_;
  int code_ = X509_V_ERR_UNABLE_TO_GET_ISSUER_CERT_LOCALLY;
  int step_count_ = 0;
  int verified_path_count_ = 0;
};

TrustStore::TrustStore(Certificates authorities, RevocationSet revocations)
    : authorities_(std::move(authorities)), revocations_(std::move(revocations)) {
  const std::vector<X509*> candidates = list_pointers(authorities_);
  const auto others = std::ranges::stable_partition(authorities_, [&](const auto& authority) {
    return is_anchor(authority.get(), candidates, revocations_);
  });
  anchor_count_ = authorities_.size() - others.size();
  for (const auto& anchor : std::span(authorities_).first(anchor_count_)) {
    anchor_encodings_.insert(encode_certificate(anchor.get()));
  }
}

ChainVerification TrustStore::verify_certificates(const std::vector<X509*>& presented,
                                                  const ChainRequirements& requirements) const {
  ERR_set_mark();
  PathSearch search(*this, presented, requirements);
  const bool is_valid = search.complete_path();
  auto name = get_certificate_name(presented.front());
  ERR_pop_to_mark();
  if (is_valid && name) {
    return {summarize_path(std::move(*name), search.get_path())};
  }
  const int code = is_valid ? X509_V_ERR_APPLICATION_VERIFICATION : search.get_code();
  return {Error{ErrorCode::authentication,
                fmt::format("{}: refused the certificate of {}: {}",
                            classify_verification_error(code), name ? *name : "the peer",
                            is_valid ? name.error().message : X509_verify_cert_error_string(code))},
          code};
}

Status TrustStore::verify_chain(
    const VerifiedChain& chain,
    const std::shared_ptr<const RevocationSet>& retained_revocations) const {
  const bool may_have_lost_anchor = std::ranges::any_of(authorities_, [&](const auto& authority) {
    return retained_revocations->contains_serial_number(
        get_asn1_bytes(X509_get0_serialNumber(authority.get())));
  });
  if (!may_have_lost_anchor &&
      anchor_encodings_.contains(std::string_view(chain.encoding).substr(chain.anchor_offset)) &&
      !may_be_revoked(chain, revocations_) && !may_be_revoked(chain, *retained_revocations)) {
    return {};
  }
  const ChainVerification verification =
      verify_certificates(list_pointers(decode_chain(chain)),
                          {.ignores_time = true, .retained_revocations = retained_revocations});
  return verification.chain ? Status() : verification.chain.error();
}

}  // namespace pullwire
