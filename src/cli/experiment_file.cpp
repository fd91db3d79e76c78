#include "cli/experiment_file.hpp"

#include <algorithm>
#include <fstream>

#include "base/hash.hpp"
#include "cli/output_file.hpp"
#include "compression/compression.hpp"
#include "config/text_file.hpp"
#include "replay/logged_ticks.hpp"

namespace tickarena::cli {
namespace {

constexpr ByteView kSignature = "tickarena experiment 1\n";
constexpr size_t kRecordHeaderBytes = sizeof(uint32_t) + sizeof(uint64_t);
constexpr uint32_t kRecordBytesMax = uint32_t{256} << 20;

/// Each checksum is seeded with the previous one, so that a missing, repeated or moved record is
/// detected too.
class RecordReader {
 public:
  RecordReader(std::istream& file, const std::string& path) : file_(file), path_(path) {}

  /// Returns fewer than `size` bytes at the end of the file.
  Bytes read_bytes(size_t size) {
    Bytes bytes(size, '\0');
    file_.read(bytes.data(), static_cast<std::streamsize>(size));
    bytes.resize(file_.gcount());
    return bytes;
  }

  Result<void> read_record(google::protobuf::MessageLite& message) {
    const std::streamoff offset = file_.tellg();
    const Bytes header = read_bytes(kRecordHeaderBytes);
    ByteReader reader(header);
    const auto size = reader.read<uint32_t>();
    const auto checksum = reader.read<uint64_t>();
    const Bytes frame = read_bytes(size <= kRecordBytesMax ? size : 0);
    if (!file_) {
      return make_error(ErrorCode::kCorruptData, "{} is truncated in the record at offset {}",
                        path_, offset);
    }
    checksum_ = hash_bytes(frame, checksum_);
    if (frame.size() != size || checksum_ != checksum) {
      return make_error(ErrorCode::kCorruptData, "{} has a checksum mismatch at offset {}", path_,
                        offset);
    }
    if (const Result<Bytes> content = decompress_blob(frame);
        !content || !message.ParseFromString(*content)) {
      return make_error(ErrorCode::kCorruptData, "{} has a malformed record at offset {}", path_,
                        offset);
    }
    return {};
  }

 private:
  std::istream& file_;
  const std::string& path_;
  uint64_t checksum_ = 0;
};

Result<void> validate_header(const pb::ExperimentHeader& header, const std::string& path) {
  if (header.engine_version() != physics::kEngineVersion) {
    return make_error(ErrorCode::kUnsupportedVersion, "{} has engine_version={}, expected {}", path,
                      header.engine_version(), physics::kEngineVersion);
  }
  if (header.first_tick() == 0 || header.first_tick() - 1 > header.verified_tick() ||
      header.verified_tick() > header.last_tick() || header.last_tick() > INT64_MAX) {
    return make_error(ErrorCode::kCorruptData,
                      "{} has inconsistent first_tick={}, verified_tick={} and last_tick={}", path,
                      header.first_tick(), header.verified_tick(), header.last_tick());
  }
  return {};
}

Result<void> validate_file_page(const pb::HistoryPage& page, Tick first_tick,
                                const pb::ExperimentHeader& header, const std::string& path) {
  TICKARENA_RETURN_IF_ERROR(validate_page(page, first_tick));
  const uint64_t last_tick = first_tick.value + page.tick_count() - 1;
  const uint64_t verified_tick = first_tick.value + page.state_hashes_size() - 1;
  if (last_tick > header.last_tick()) {
    return make_error(ErrorCode::kCorruptData, "{} has tick={}, beyond its last_tick={}", path,
                      last_tick, header.last_tick());
  }
  if (verified_tick < std::min(last_tick, header.verified_tick())) {
    return make_error(ErrorCode::kCorruptData, "{} lacks the hash of tick={}", path,
                      verified_tick + 1);
  }
  return {};
}

}  // namespace

Result<void> write_experiment_file(const std::string& path, const pb::ExperimentHeader& header,
                                   const HistorySource& source) {
  return write_output_file(path, [&](const ByteConsumer& append_bytes) -> Result<void> {
    uint64_t checksum = 0;
    const auto write_record = [&](const google::protobuf::MessageLite& message) {
      const Bytes frame = compress_blob(message.SerializeAsString());
      checksum = hash_bytes(frame, checksum);
      Bytes record;
      ByteWriter writer(record);
      writer.write(static_cast<uint32_t>(frame.size()));
      writer.write(checksum);
      writer.write_bytes(frame);
      return append_bytes(record);
    };
    TICKARENA_RETURN_IF_ERROR(append_bytes(kSignature));
    TICKARENA_RETURN_IF_ERROR(write_record(header));
    return source(write_record);
  });
}

Result<pb::ExperimentHeader> read_experiment_file(const std::string& path,
                                                  const HistoryConsumer& consumer) {
  std::ifstream file(path, std::ios::binary);
  if (!file) {
    return make_system_error("open", path);
  }
  RecordReader reader(file, path);
  if (reader.read_bytes(kSignature.size()) != kSignature) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "{} is not a tickarena experiment file of version 1", path);
  }
  pb::ExperimentHeader header;
  TICKARENA_RETURN_IF_ERROR(reader.read_record(header));
  TICKARENA_RETURN_IF_ERROR(validate_header(header, path));
  Tick next_tick{header.first_tick()};
  do {
    pb::HistoryPage page;
    TICKARENA_RETURN_IF_ERROR(reader.read_record(page));
    TICKARENA_RETURN_IF_ERROR(validate_file_page(page, next_tick, header, path));
    TICKARENA_RETURN_IF_ERROR(consumer(page));
    next_tick.value += page.tick_count();
  } while (next_tick.value <= header.last_tick());
  if (const std::streamoff offset = file.tellg(); !reader.read_bytes(1).empty()) {
    return make_error(ErrorCode::kCorruptData, "{} has data after its last record, at offset {}",
                      path, offset);
  }
  return header;
}

}  // namespace tickarena::cli
