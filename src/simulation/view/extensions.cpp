#include "simulation/view/extensions.hpp"

#include <algorithm>

#include "base/assert.hpp"
#include "base/hash.hpp"
#include "base/random.hpp"

namespace tickarena::view {
namespace {

uint64_t hash_extension(ExtensionId id, ByteView data) {
  return data.empty() ? 0 : mix_bits(mix_bits(static_cast<uint64_t>(id)) ^ hash_bytes(data));
}

void write_extension(const Extension& extension, Bytes& output) {
  ByteWriter writer(output);
  writer.write(static_cast<uint8_t>(extension.id));
  writer.write_sized_bytes(extension.data);
}

Bytes make_trailer(uint64_t hash, ByteView entries) {
  Bytes trailer;
  if (!entries.empty()) {
    ByteWriter writer(trailer);
    writer.write(hash);
    writer.write_bytes(entries);
  }
  return trailer;
}

}  // namespace

ByteView ExtensionSet::get_data(ExtensionId id) const {
  const auto extension = std::ranges::find(extensions_, id, &Extension::id);
  return extension == extensions_.end() ? ByteView() : ByteView(extension->data);
}

Bytes ExtensionSet::assign(std::span<const Extension> extensions) {
  Bytes entries;
  for (const Extension& extension : extensions) {
    const auto& [id, data] = extension;
    if (const ByteView old_data = get_data(id); old_data != data) {
      TICKARENA_ASSERT(data.size() <= kExtensionSizeMax);
      // Incremental, so that the hash does not adopt the corruption of another extension.
      hash_ += hash_extension(id, data) - hash_extension(id, old_data);
      set_data(id, data);
      write_extension(extension, entries);
    }
  }
  return make_trailer(hash_, entries);
}

Bytes ExtensionSet::save_trailer() const {
  Bytes entries;
  for (const Extension& extension : extensions_) {
    write_extension(extension, entries);
  }
  return make_trailer(hash_, entries);
}

bool ExtensionSet::apply_trailer(ByteView trailer) {
  if (trailer.empty()) {
    return true;
  }
  ByteReader reader(trailer);
  hash_ = reader.read<uint64_t>();
  while (!reader.get_remaining().empty()) {
    const auto id = static_cast<ExtensionId>(reader.read<uint8_t>());
    const ByteView data = reader.read_sized_bytes();
    if (data.size() > kExtensionSizeMax) {
      return false;
    }
    set_data(id, data);
  }
  return !reader.has_failed() && is_intact();
}

bool ExtensionSet::is_intact() const {
  uint64_t hash = 0;
  for (const auto& [id, data] : extensions_) {
    hash += hash_extension(id, data);
  }
  return hash == hash_;
}

void ExtensionSet::set_data(ExtensionId id, ByteView data) {
  std::erase_if(extensions_, [id](const Extension& extension) { return extension.id == id; });
  if (!data.empty()) {
    extensions_.insert(std::ranges::lower_bound(extensions_, id, {}, &Extension::id),
                       {id, Bytes(data)});
  }
}

}  // namespace tickarena::view
