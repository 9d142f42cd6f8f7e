#include "rpc/datagram_cipher.h"

#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <set>

namespace quorumfs {
namespace {

constexpr std::string_view kPlaintext = "the bytes of a shard";

class DatagramCipherTest : public testing::Test {
 protected:
  ClusterKey node_key = generate_node_key();
  DatagramCipher node{node_key};
  DatagramCipher client{derive_client_key(node_key)};
};

TEST_F(DatagramCipherTest, NodeAndClientDecryptEachOthersDatagrams) {
  for (const size_t size : {0UL, 1UL, 1400UL, kMaxDatagramBytes - DatagramCipher::kOverheadBytes}) {
    const std::string plaintext(size, 'x');
    EXPECT_EQ(node.decrypt_datagram(client.encrypt_datagram(plaintext)), plaintext);
    EXPECT_EQ(client.decrypt_datagram(node.encrypt_datagram(plaintext)), plaintext);
  }
  EXPECT_EQ(client.encrypt_datagram(kPlaintext).find(kPlaintext), std::string_view::npos);
}

TEST_F(DatagramCipherTest, KeyOfAnotherClusterIsRefused) {
  DatagramCipher foreign_node(generate_node_key());
  EXPECT_EQ(node.decrypt_datagram(foreign_node.encrypt_datagram(kPlaintext)), std::nullopt);
}

TEST_F(DatagramCipherTest, KeyOfOneCredentialIsUselessForAnother) {
  ClusterKey key = derive_client_key(node_key, 1);
  DatagramCipher holder(key);
  EXPECT_TRUE(holder.decrypt_datagram(node.encrypt_datagram("reply", 1)));
  EXPECT_FALSE(holder.decrypt_datagram(node.encrypt_datagram("reply", 2)));
  EXPECT_FALSE(holder.decrypt_datagram(client.encrypt_datagram("shard")));
  key.credential_id = 2;
  EXPECT_FALSE(node.decrypt_datagram(DatagramCipher(key).encrypt_datagram("shard")));
}

TEST_F(DatagramCipherTest, EveryChangedBitAndEveryTruncationIsRefused) {
  const std::string datagram(client.encrypt_datagram(kPlaintext));
  for (size_t bit_index = 0; bit_index < datagram.size() * 8; ++bit_index) {
    std::string changed = datagram;
    changed[bit_index / 8] = static_cast<char>(changed[bit_index / 8] ^ 1 << bit_index % 8);
    EXPECT_EQ(node.decrypt_datagram(changed), std::nullopt) << bit_index;
    EXPECT_EQ(node.decrypt_datagram(datagram.substr(0, bit_index / 8)), std::nullopt) << bit_index;
    EXPECT_EQ(node.decrypt_datagram(datagram), kPlaintext);
  }
}

// Equal plaintexts have equal ciphertexts exactly if the key and the nonce are equal.
TEST_F(DatagramCipherTest, NoKeyAndNonceRepeatAcrossInstancesAndRotations) {
  std::set<std::string> key_ids;
  std::set<std::string> ciphertexts;
  for (int instance_index = 0; instance_index < 2; ++instance_index) {
    DatagramCipher sender(node_key, /*datagrams_per_key=*/4);
    for (int i = 0; i < 12; ++i) {
      const std::string_view datagram = sender.encrypt_datagram(kPlaintext);
      EXPECT_EQ(client.decrypt_datagram(datagram), kPlaintext);
      key_ids.emplace(datagram.substr(4, 8));
      ciphertexts.emplace(datagram.substr(24, kPlaintext.size()));
    }
  }
  EXPECT_EQ(key_ids.size(), 6);
  EXPECT_EQ(ciphertexts.size(), 24);
}

// fork() copies the memory like the cloning of a virtual machine. With an equal key and nonce, the
// common prefix of two plaintexts would have equal ciphertexts.
TEST_F(DatagramCipherTest, CopiesOfOneProcessEncryptDifferentPlaintextsWithDifferentNonces) {
  client.encrypt_datagram(kPlaintext);
  const auto encrypt_prefix = [&](char suffix) {
    return client.encrypt_datagram(std::string(kPlaintext) + suffix).substr(24, kPlaintext.size());
  };
  std::array<int, 2> descriptors{};
  ASSERT_EQ(pipe(descriptors.data()), 0);
  const pid_t child_id = fork();
  ASSERT_GE(child_id, 0);
  if (child_id == 0)
    _exit(write(descriptors[1], encrypt_prefix('a').data(), kPlaintext.size()) < 0);
  close(descriptors[1]);
  std::string child_ciphertext(kPlaintext.size(), '\0');
  EXPECT_EQ(read(descriptors[0], child_ciphertext.data(), kPlaintext.size()), kPlaintext.size());
  close(descriptors[0]);
  waitpid(child_id, nullptr, 0);

  EXPECT_NE(encrypt_prefix('b'), child_ciphertext);
}

}  // namespace
}  // namespace quorumfs
