#include "cli/history_file.hpp"

#include <filesystem>
#include <fstream>

#include "base/hash.hpp"
#include "config/text_file.hpp"
#include "net/api_message.hpp"

namespace tickarena::cli {
namespace {

constexpr ByteView kFileHeader = "tickarena history 1\n";
constexpr size_t kRecordHeaderBytes = sizeof(uint32_t) + sizeof(uint64_t);
constexpr uint32_t kPageBytesMax = uint32_t{256} << 20;

/// Returns fewer than `size` bytes at the end of the file.
Bytes read_bytes(std::istream& file, size_t size) {
  Bytes bytes(size, '\0');
  file.read(bytes.data(), static_cast<std::streamsize>(size));
  bytes.resize(file.gcount());
  return bytes;
}

Result<void> write_records(const std::string& path, const HistorySource& source) {
  std::ofstream file(path, std::ios::binary);
  const auto write_record = [&](ByteView page) -> Result<void> {
    Bytes header;
    ByteWriter writer(header);
    writer.write(static_cast<uint32_t>(page.size()));
    writer.write(hash_bytes(page));
    if (!(file << header << page).flush()) {
      return make_system_error("write", path);
    }
    return {};
  };
  if (!(file << kFileHeader)) {
    return make_system_error("write", path);
  }
  TICKARENA_RETURN_IF_ERROR(
      source([&](const pb::HistoryPage& page) { return write_record(page.SerializeAsString()); }));
  return write_record({});
}

}  // namespace

Result<void> write_history_file(const std::string& path, const HistorySource& source) {
  const std::string temporary_path = path + ".tmp";
  Result<void> result = write_records(temporary_path, source);
  if (result && std::rename(temporary_path.c_str(), path.c_str()) != 0) {
    result = make_system_error("write", path);
  }
  std::error_code ignored_error;
  std::filesystem::remove(temporary_path, ignored_error);
  return result;
}

Result<void> read_history_file(const std::string& path, const HistoryConsumer& consumer) {
  std::ifstream file(path, std::ios::binary);
  if (!file) {
    return make_system_error("open", path);
  }
  if (read_bytes(file, kFileHeader.size()) != kFileHeader) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "{} is not a tickarena history file of version 1", path);
  }
  while (true) {
    const std::streamoff offset = file.tellg();
    const Bytes header = read_bytes(file, kRecordHeaderBytes);
    ByteReader reader(header);
    const auto size = reader.read<uint32_t>();
    const auto hash = reader.read<uint64_t>();
    const Bytes page = read_bytes(file, size <= kPageBytesMax ? size : 0);
    if (!file) {
      return make_error(ErrorCode::kCorruptData, "{} is truncated in the record at offset {}", path,
                        offset);
    }
    if (page.size() != size || hash_bytes(page) != hash) {
      return make_error(ErrorCode::kCorruptData, "{} has a checksum mismatch at offset {}", path,
                        offset);
    }
    if (page.empty()) {
      return {};
    }
    const auto parsed_page = parse_history_page(page);
    TICKARENA_RETURN_IF_ERROR(parsed_page);
    TICKARENA_RETURN_IF_ERROR(consumer(*parsed_page));
  }
}

}  // namespace tickarena::cli
