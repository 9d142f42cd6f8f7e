// Errors of each: kNotSupported before the upgrade is finalized.
#pragma once

#include "admin/admin_context.h"

namespace quorumfs {

// Waits until the view has every change of the credentials that was acknowledged before the call.
Task<Result<void>> fetch_current_credentials(AdminContext& cluster);

// Ignores `record.credential_id`. Returns once the nodes that are up accept the credential, or have
// failed to answer. Errors: those of kCreateCredential.
Task<Result<CredentialId>> create_credential(AdminContext& cluster, proto::Credential record);

// Returns once every node of the map refuses the credential.
// Errors: kDeadlineExceeded, with the other nodes; otherwise kNotFound if no credential has `name`.
Task<Result<void>> revoke_credential(AdminContext& cluster, std::string name, Duration timeout);

}  // namespace quorumfs
