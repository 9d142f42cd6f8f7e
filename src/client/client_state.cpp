// Passes a Client's state to another process.
#include "client/client_components.h"
#include "common/state_codec.h"

namespace quorumfs {

bool Client::is_quiescent() const {
  const Components& client = *components_;
  return client.session.is_quiescent() && client.lock_manager.is_quiescent() &&
         client.claim_reporter.is_quiescent() && client.writer_registry.is_quiescent();
}

void Client::encode_state(StateEncoder& encoder) const { encoder.encode_values(*components_); }

Result<void> Client::decode_state(StateDecoder& decoder) {
  Components& client = *components_;
  QFS_RETURN_IF_ERROR(decoder.decode_values(client));
  client.lock_manager.resume_renewals();
  client.claim_reporter.resume_reports();
  client.writer_registry.resume_renewals();
  client.session_set.resume_sessions();
  return {};
}

}  // namespace quorumfs
