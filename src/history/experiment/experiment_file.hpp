#pragma once

#include <istream>
#include <string>

#include "base/bytes.hpp"
#include "base/error.hpp"
#include "base/ids.hpp"
#include "proto/history.pb.h"

/// The export format; see docs/experiments.md.
namespace tickarena {

/// Fails unless `source` has the verified state after `tick`.
Result<void> check_fork_tick(const pb::ExperimentHeader& source, Tick tick);

/// Produces the pieces of a file in order: the header, then pages that cover exactly its ticks.
class ExperimentFileEncoder {
 public:
  [[nodiscard]] Bytes encode_header(const pb::ExperimentHeader& header);
  [[nodiscard]] Bytes encode_page(const pb::HistoryPage& page) { return encode_record(page); }

 private:
  Bytes encode_record(const google::protobuf::MessageLite& message);

  uint64_t checksum_ = 0;
};

/// Reads an untrusted file. Fails with kUnsupportedVersion for another format or engine, with
/// kTooLarge for a record above the size limit, and with kCorruptData for a truncated or altered
/// file.
class ExperimentFileReader {
 public:
  /// `name` stands for the file in error messages.
  ExperimentFileReader(std::istream& file, std::string name);

  /// Must be called first.
  Result<pb::ExperimentHeader> read_header();
  /// Must not be called once is_complete().
  Result<pb::HistoryPage> read_page();

  [[nodiscard]] bool is_complete() const { return is_complete_; }
  /// Returns how many bytes of `input`, the start of the unread file, the next read looks at.
  [[nodiscard]] size_t get_next_read_size(ByteView input) const;
  [[nodiscard]] uint64_t get_offset() const { return offset_; }
  /// Covers all records so far.
  [[nodiscard]] uint64_t get_checksum() const { return checksum_; }
  /// Returns the decompressed size of the records so far.
  [[nodiscard]] uint64_t get_content_bytes() const { return content_bytes_; }

 private:
  /// Returns fewer than `size` bytes at the end of the file.
  Bytes read_bytes(size_t size);
  Result<void> read_record(google::protobuf::MessageLite& message);
  [[nodiscard]] Result<void> validate_file_page(const pb::HistoryPage& page) const;

  std::istream& file_;
  std::string name_;
  pb::ExperimentHeader header_;
  Tick next_tick_;
  /// Each checksum is seeded with the previous one, so that a missing, repeated or moved record is
  /// detected too.
  uint64_t checksum_ = 0;
  uint64_t offset_ = 0;
  uint64_t content_bytes_ = 0;
  bool is_complete_ = false;
};

}  // namespace tickarena
