#include "rpc/datagram_cipher.h"

#include <gtest/gtest.h>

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
      key_ids.emplace(datagram.substr(8, 16));
      ciphertexts.emplace(datagram.substr(24, kPlaintext.size()));
    }
  }
  EXPECT_EQ(key_ids.size(), 6);
  EXPECT_EQ(ciphertexts.size(), 24);
}

}  // namespace
}  // namespace quorumfs
