#include "history/experiment/experiment_file.hpp"

#include <algorithm>
#include <array>

#include "base/compression.hpp"
#include "base/hash.hpp"
#include "base/wire_fields.hpp"
#include "simulation/replay/logged_ticks.hpp"

namespace tickarena {
namespace {

constexpr ByteView kSignature = "tickarena experiment 1\n";
constexpr size_t kRecordHeaderBytes = sizeof(uint32_t) + sizeof(uint64_t);
/// Before and after decompression.
constexpr uint32_t kRecordBytesMax = uint32_t{8} << 20;
/// Protobuf allocates about 90 bytes for an element that takes 2 in the record. A command that a
/// sequencer logged takes at least 16.
constexpr size_t kRecordElementCountMax = kRecordBytesMax / 16;

/// Returns the number of fields in `record`, in its ticks and, unless LoggedCommand defines them,
/// in their commands. Returns nothing if it is malformed.
std::optional<size_t> count_elements(ByteView record) {
  using enum WireType;
  static constexpr std::array kCommandFieldTypes = {kVarint, kVarint, kFixed64, kVarint, kSized};
  size_t count = 0;
  const auto visit_command_field = [&](const WireField& field) {
    const uint64_t index = field.number - 1;
    count += index >= kCommandFieldTypes.size() || kCommandFieldTypes[index] != field.type;
    return true;
  };
  const auto visit_tick_field = [&](const WireField& field) {
    count += field.number != pb::LoggedTick::kTickFieldNumber || field.type != kVarint;
    return field.number != pb::LoggedTick::kCommandsFieldNumber ||
           visit_wire_fields(field.bytes, visit_command_field);
  };
  const bool is_valid = visit_wire_fields(record, [&](const WireField& field) {
    ++count;
    return field.number != pb::HistoryPage::kTicksFieldNumber ||
           visit_wire_fields(field.bytes, visit_tick_field);
  });
  return is_valid ? std::optional(count) : std::nullopt;
}

}  // namespace

Result<void> check_fork_tick(const pb::ExperimentHeader& source, Tick tick) {
  if (tick.value < source.first_tick() - 1 || tick.value > source.verified_tick()) {
    return make_error(ErrorCode::kInvalidArgument, "tick={} is outside the verified range [{}, {}]",
                      tick, source.first_tick() - 1, source.verified_tick());
  }
  return {};
}

Bytes ExperimentFileEncoder::encode_header(const pb::ExperimentHeader& header) {
  return Bytes(kSignature) + encode_record(header);
}

Bytes ExperimentFileEncoder::encode_record(const google::protobuf::MessageLite& message) {
  const Bytes frame = compress_blob(message.SerializeAsString());
  checksum_ = hash_bytes(frame, checksum_);
  Bytes record;
  ByteWriter writer(record);
  writer.write(static_cast<uint32_t>(frame.size()));
  writer.write(checksum_);
  writer.write_bytes(frame);
  return record;
}

ExperimentFileReader::ExperimentFileReader(std::istream& file, std::string name)
    : file_(file), name_(std::move(name)) {}

Bytes ExperimentFileReader::read_bytes(size_t size) {
  Bytes bytes(size, '\0');
  file_.read(bytes.data(), static_cast<std::streamsize>(size));
  bytes.resize(file_.gcount());
  offset_ += bytes.size();
  return bytes;
}

size_t ExperimentFileReader::get_next_read_size(ByteView input) const {
  const size_t record_offset = offset_ == 0 ? kSignature.size() : 0;
  const auto size =
      ByteReader(input.substr(std::min(input.size(), record_offset))).read<uint32_t>();
  // One more byte shows whether the file ends after the record.
  return record_offset + kRecordHeaderBytes + (size <= kRecordBytesMax ? size : 0) + 1;
}

Result<void> ExperimentFileReader::read_record(google::protobuf::MessageLite& message) {
  const uint64_t offset = offset_;
  const Bytes header = read_bytes(kRecordHeaderBytes);
  ByteReader reader(header);
  const auto size = reader.read<uint32_t>();
  const auto checksum = reader.read<uint64_t>();
  const Bytes frame = read_bytes(size <= kRecordBytesMax ? size : 0);
  if (!file_) {
    return make_error(ErrorCode::kCorruptData, "{} is truncated in the record at offset {}", name_,
                      offset);
  }
  checksum_ = hash_bytes(frame, checksum_);
  if (frame.size() != size || checksum_ != checksum) {
    return make_error(ErrorCode::kCorruptData, "{} has a checksum mismatch at offset {}", name_,
                      offset);
  }
  const Result<Bytes> content = decompress_bounded_blob(frame, kRecordBytesMax);
  if (!content && content.error().code == ErrorCode::kTooLarge) {
    return make_error(ErrorCode::kTooLarge, "{} has an oversized record at offset {}: {}", name_,
                      offset, content.error().message);
  }
  const std::optional<size_t> element_count = content ? count_elements(*content) : std::nullopt;
  if (element_count > kRecordElementCountMax) {
    return make_error(ErrorCode::kTooLarge,
                      "{} has a record of {} elements at offset {}, more than the maximum of {}",
                      name_, *element_count, offset, kRecordElementCountMax);
  }
  if (!element_count || !message.ParseFromString(*content)) {
    return make_error(ErrorCode::kCorruptData, "{} has a malformed record at offset {}", name_,
                      offset);
  }
  content_bytes_ += content->size();
  return {};
}

Result<pb::ExperimentHeader> ExperimentFileReader::read_header() {
  if (read_bytes(kSignature.size()) != kSignature) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "{} is not a tickarena experiment file of version 1", name_);
  }
  TICKARENA_RETURN_IF_ERROR(read_record(header_));
  if (!physics::validate_engine_version(header_.engine_version())) {
    return make_error(ErrorCode::kUnsupportedVersion, "{} has engine_version={}, expected {} to {}",
                      name_, header_.engine_version(), physics::kOldestEngineVersion,
                      physics::kNewestEngineVersion);
  }
  if (header_.first_tick() == 0 || header_.first_tick() - 1 > header_.verified_tick() ||
      header_.verified_tick() > header_.last_tick() || header_.last_tick() > INT64_MAX) {
    return make_error(ErrorCode::kCorruptData,
                      "{} has inconsistent first_tick={}, verified_tick={} and last_tick={}", name_,
                      header_.first_tick(), header_.verified_tick(), header_.last_tick());
  }
  next_tick_ = {header_.first_tick()};
  return header_;
}

Result<void> ExperimentFileReader::validate_file_page(const pb::HistoryPage& page) const {
  TICKARENA_RETURN_IF_ERROR(validate_page(page, next_tick_));
  const uint64_t last_tick = next_tick_.value + page.tick_count() - 1;
  const uint64_t verified_tick = next_tick_.value + page.state_hashes_size() - 1;
  if (last_tick > header_.last_tick()) {
    return make_error(ErrorCode::kCorruptData, "{} has tick={}, beyond its last_tick={}", name_,
                      last_tick, header_.last_tick());
  }
  if (verified_tick < std::min(last_tick, header_.verified_tick())) {
    return make_error(ErrorCode::kCorruptData, "{} lacks the hash of tick={}", name_,
                      verified_tick + 1);
  }
  const bool is_first_page = next_tick_.value == header_.first_tick();
  if (page.scene().empty() == (is_first_page && next_tick_ == Tick{1}) ||
      page.checkpoint().empty() == (is_first_page && next_tick_ != Tick{1}) ||
      (page.tick_count() == 0 && last_tick != header_.last_tick())) {
    return make_error(ErrorCode::kCorruptData,
                      "{} has an empty page, or a missing or misplaced starting state, at tick={}",
                      name_, next_tick_);
  }
  return {};
}

Result<pb::HistoryPage> ExperimentFileReader::read_page() {
  pb::HistoryPage page;
  TICKARENA_RETURN_IF_ERROR(read_record(page));
  TICKARENA_RETURN_IF_ERROR(validate_file_page(page));
  next_tick_.value += page.tick_count();
  is_complete_ = next_tick_.value > header_.last_tick();
  if (const uint64_t offset = offset_; is_complete_ && !read_bytes(1).empty()) {
    return make_error(ErrorCode::kCorruptData, "{} has data after its last record, at offset {}",
                      name_, offset);
  }
  return page;
}

}  // namespace tickarena
