#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <openssl/err.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>
#include <sys/stat.h>

#include <algorithm>
#include <charconv>

#include "common/memory_headroom.h"
#include "io/process/descriptor.h"
#include "rpc/secure_network.h"

namespace quorumfs {
namespace {

// A key file is one line: one of these tags, a space, and the secret in hexadecimal. Another
// space and the credential id follow, unless that is kDefaultCredentialId.
constexpr const char* kNodeKeyTag = "quorumfs-node-key-v1";
constexpr const char* kClientKeyTag = "quorumfs-client-key-v1";
constexpr size_t kMaxKeyFileBytes = 256;

template <auto fetch_algorithm, auto free_algorithm>
Result<void> check_algorithm(const char* name) {
  auto* algorithm = fetch_algorithm(nullptr, name, nullptr);
  free_algorithm(algorithm);
  if (algorithm != nullptr) return {};
  ERR_clear_error();
  return make_error(ErrorCode::kNotSupported,
                    "OpenSSL does not provide {}. Activate its default provider in openssl.cnf, "
                    "without fips=yes, or set OPENSSL_CONF=/dev/null",
                    name);
}

std::string format_credential_suffix(CredentialId credential_id) {
  return credential_id == kDefaultCredentialId ? "" : " " + format_credential_id(credential_id);
}

}  // namespace

Result<void> check_cryptographic_algorithms() {
  check_heap_headroom();
  QFS_RETURN_IF_ERROR((check_algorithm<EVP_MD_fetch, EVP_MD_free>("SHA256")));
  QFS_RETURN_IF_ERROR((check_algorithm<EVP_CIPHER_fetch, EVP_CIPHER_free>("AES-128-GCM")));
  return check_algorithm<EVP_KEYEXCH_fetch, EVP_KEYEXCH_free>("X25519");
}

Secret derive_secret(const Secret& secret, std::string_view label) {
  Secret derived{};
  QFS_CHECK(HMAC(EVP_sha256(), secret.data(), secret.size(),
                 reinterpret_cast<const unsigned char*>(label.data()), label.size(), derived.data(),
                 nullptr) != nullptr);
  return derived;
}

ClusterKey generate_node_key() {
  ClusterKey key{.access = Access::kNode};
  QFS_CHECK(RAND_bytes(key.secret.data(), key.secret.size()) == 1);
  return key;
}

ClusterKey derive_client_key(const ClusterKey& node_key, CredentialId credential_id) {
  QFS_CHECK(node_key.access == Access::kNode);
  return {Access::kClient,
          derive_secret(node_key.secret, kClientKeyTag + format_credential_suffix(credential_id)),
          credential_id};
}

std::string format_credential_id(CredentialId credential_id) {
  return fmt::format("{:016x}", credential_id);
}

std::optional<CredentialId> parse_credential_id(std::string_view text) {
  CredentialId credential_id = 0;
  std::from_chars(text.data(), text.data() + text.size(), credential_id, 16);
  return text == format_credential_id(credential_id) ? std::optional(credential_id) : std::nullopt;
}

Result<void> write_key_file(const std::string& path, const ClusterKey& key) {
  const std::string line =
      fmt::format("{} {}{}\n", key.access == Access::kNode ? kNodeKeyTag : kClientKeyTag,
                  absl::BytesToHexString(std::string(key.secret.begin(), key.secret.end())),
                  format_credential_suffix(key.credential_id));
  QFS_ASSIGN_OR_RETURN(const Descriptor file,
                       Descriptor::open_path(path, O_WRONLY | O_CREAT | O_EXCL | O_SYNC));
  if (::write(file.get_number(), line.data(), line.size()) != std::ssize(line)) {
    return make_system_error(errno, "write key file");
  }
  return {};
}

Result<ClusterKey> read_key_file(const std::string& path) {
  QFS_RETURN_IF_ERROR(check_cryptographic_algorithms());
  QFS_ASSIGN_OR_RETURN(const Descriptor file, Descriptor::open_path(path, O_RDONLY));
  struct stat status{};
  std::string text(kMaxKeyFileBytes, '\0');
  const ssize_t size = ::read(file.get_number(), text.data(), text.size());
  if (size < 0 || ::fstat(file.get_number(), &status) != 0) {
    const int errno_value = errno;
    return make_system_error(errno_value, "read key file " + path);
  }
  if ((status.st_mode & 077) != 0) {
    return make_error(ErrorCode::kPermissionDenied,
                      "key file {} has mode {:04o}; only its owner may have access (chmod 600)",
                      path, status.st_mode & 0777);
  }
  text.resize(size);
  const std::pair<std::string, std::string> fields =
      absl::StrSplit(absl::StripAsciiWhitespace(text), absl::MaxSplits(' ', 1));
  const std::string& tag = fields.first;
  const std::pair<std::string, std::string> values =
      absl::StrSplit(fields.second, absl::MaxSplits(' ', 1));
  const auto& [digits, id_text] = values;
  const std::optional<CredentialId> credential_id =
      id_text.empty() ? kDefaultCredentialId : parse_credential_id(id_text);
  ClusterKey key{.access = tag == kNodeKeyTag ? Access::kNode : Access::kClient};
  if ((tag != kNodeKeyTag && tag != kClientKeyTag) || digits.size() != 2 * key.secret.size() ||
      !std::ranges::all_of(digits, absl::ascii_isxdigit)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "key file {} must contain '{}' or '{}', a space and 64 hexadecimal digits",
                      path, kNodeKeyTag, kClientKeyTag);
  }
  if (!credential_id || (tag == kNodeKeyTag && !id_text.empty())) {
    return make_error(ErrorCode::kInvalidArgument,
                      "in key file {}, only a credential id of 16 hexadecimal digits may follow "
                      "the secret of a client key",
                      path);
  }
  key.credential_id = *credential_id;
  std::ranges::copy(absl::HexStringToBytes(digits), key.secret.begin());
  return key;
}

}  // namespace quorumfs
