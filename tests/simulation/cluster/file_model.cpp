#include "simulation/cluster/file_model.h"

#include <gtest/gtest.h>

#include <cstring>
#include <random>

namespace quorumfs {
namespace {

std::string make_record(uint64_t write_id, size_t length) {
  std::string record(length + sizeof write_id, '\0');
  std::mt19937_64 generator(write_id);
  for (size_t offset = 0; offset < length; offset += sizeof write_id) {
    const uint64_t word = offset == 0 ? write_id : generator();
    std::memcpy(record.data() + offset, &word, sizeof word);
  }
  record.resize(length);
  return record;
}

}  // namespace

std::string FileModel::begin_write(uint64_t write_id, size_t length) {
  writes_[write_id].length = length;
  return make_record(write_id, length);
}

void FileModel::finish_write(uint64_t write_id, const Observation& start,
                             const Result<WriteResult>& result) {
  Write& write = writes_.at(write_id);
  if (result) {
    EXPECT_FALSE(start.is_deleted) << name_ << ": a write succeeded after the delete";
    EXPECT_GT(result->version, start.version) << name_ << ": a write precedes an earlier one";
    EXPECT_EQ(write_ids_by_version_.emplace(result->version, write_id).first->second, write_id)
        << name_ << ": two writes have one version";
    if (kind_ == Kind::kLog) {
      EXPECT_GE(result->offset, start.size) << name_ << ": an append overwrote data";
      EXPECT_EQ(write_ids_by_offset_.emplace(result->offset, write_id).first->second, write_id)
          << name_ << ": two appends have one offset";
    }
    write.acknowledgement = *result;
    observation_.version = std::max(observation_.version, result->version);
    observation_.size = std::max(observation_.size, result->offset + write.length);
  } else {
    write.is_refused = result.error().code != ErrorCode::kOutcomeUnknown;
    check_file_gone(result.error().code);
  }
  check_write(write);
}

void FileModel::check_read(const Observation& start, const Result<std::string>& result) {
  if (has_error(result, ErrorCode::kFileGone)) observation_.is_unreadable = true;
  if (!result) return check_file_gone(result.error().code);
  EXPECT_FALSE(start.is_unreadable) << name_ << ": a read succeeded after another got file_gone";
  if (start.is_deleted) {
    if (!final_contents_) final_contents_ = *result;
    EXPECT_TRUE(*result == final_contents_) << name_ << ": the contents changed after the delete";
  }
  check_size(start, result->size());
  for (uint64_t offset = 0; offset < result->size();) {
    Write* write = parse_record(*result, offset);
    if (write == nullptr) return;
    if (kind_ == Kind::kRegister) {
      EXPECT_EQ(write->length, result->size()) << name_;
      write->min_version = std::max(write->min_version, start.version);
    }
    check_write(*write);
    if (write->acknowledgement) {
      observation_.version = std::max(observation_.version, write->acknowledgement->version);
    }
    offset += write->length;
  }
}

void FileModel::check_size(const Observation& start, uint64_t size) {
  EXPECT_GE(size, start.size) << name_ << ": a read misses earlier data";
  observation_.size = std::max(observation_.size, size);
}

void FileModel::check_file_gone(ErrorCode code) {
  if (code != ErrorCode::kFileGone) return;
  EXPECT_TRUE(may_be_deleted_) << name_ << ": file_gone without a delete";
  observation_.is_deleted = true;
}

FileModel::Write* FileModel::parse_record(std::string_view contents, uint64_t offset) {
  uint64_t write_id = 0;
  contents.copy(reinterpret_cast<char*>(&write_id), sizeof write_id, offset);
  const auto found = writes_.find(write_id);
  if (found == writes_.end() || contents.substr(offset, found->second.length) !=
                                    make_record(write_id, found->second.length)) {
    ADD_FAILURE() << name_ << ": torn or corrupt record at offset " << offset;
    return nullptr;
  }
  Write& write = found->second;
  EXPECT_EQ(write.observed_offset.value_or(offset), offset) << name_ << ": a write applied twice";
  write.observed_offset = offset;
  if (kind_ == Kind::kLog) {
    EXPECT_EQ(write_ids_by_offset_.emplace(offset, write_id).first->second, write_id)
        << name_ << ": the record at offset " << offset << " was replaced";
  }
  return &write;
}

// A read can return a write before its writer has the result, so both sides call this.
void FileModel::check_write(const Write& write) const {
  if (!write.observed_offset) return;
  EXPECT_FALSE(write.is_refused) << name_ << ": a refused write is visible";
  if (!write.acknowledgement) return;
  EXPECT_EQ(*write.observed_offset, write.acknowledgement->offset) << name_;
  EXPECT_GE(write.acknowledgement->version, write.min_version) << name_ << ": stale read";
}

}  // namespace quorumfs
