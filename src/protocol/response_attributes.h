// Each overload of list_attributes() returns the attributes that are present in a read's response.
#pragma once

#include <absl/container/inlined_vector.h>

#include "proto/metadata.pb.h"

namespace quorumfs {

using AttributesList = absl::InlinedVector<proto::InodeAttributes*, 1>;

template <typename Message>
AttributesList list_attributes(google::protobuf::RepeatedPtrField<Message>& messages) {
  AttributesList list;
  for (Message& message : messages) {
    if (message.has_attributes()) list.push_back(message.mutable_attributes());
  }
  return list;
}

inline AttributesList list_attributes(proto::LookupResponse& response) {
  if (!response.entry().has_attributes()) return {};
  return {response.mutable_entry()->mutable_attributes()};
}

inline AttributesList list_attributes(proto::GetAttributesResponse& response) {
  return {response.mutable_attributes()->pointer_begin(),
          response.mutable_attributes()->pointer_end()};
}

inline AttributesList list_attributes(proto::ReadDirectoryResponse& response) {
  return list_attributes(*response.mutable_entries());
}

inline AttributesList list_attributes(proto::ReadExtentsResponse& response) {
  return list_attributes(*response.mutable_pages());
}

}  // namespace quorumfs
