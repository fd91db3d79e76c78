#pragma once

#include <algorithm>
#include <span>
#include <type_traits>
#include <vector>

#include "base/bytes.hpp"
#include "simulation/formats/field_codec.hpp"

namespace tickarena::world {

/// A map in one sorted array without padding. Its memory is its canonical encoding, so hashing,
/// copying and saving it each take one pass.
template <typename Key, typename Value>
class FlatMap {
 public:
  struct Entry {
    Key key;
    Value value;

    bool operator==(const Entry&) const = default;
  };
  static_assert(std::has_unique_object_representations_v<Entry>);

  /// Returns the entries whose key is at least `key`.
  [[nodiscard]] std::span<const Entry> get_entries_from(const Key& key) const {
    return get_entries().subspan(find_position(key));
  }
  [[nodiscard]] std::span<const Entry> get_entries() const { return entries_; }
  /// The caller must not change keys.
  [[nodiscard]] std::span<Entry> get_mutable_entries() { return entries_; }
  [[nodiscard]] size_t get_size() const { return entries_.size(); }

  [[nodiscard]] bool contains(const Key& key) const { return has_key_at(find_position(key), key); }

  /// Returns a default value if `key` is absent.
  [[nodiscard]] Value get_value(const Key& key) const {
    const size_t position = find_position(key);
    return has_key_at(position, key) ? entries_[position].value : Value{};
  }

  void assign(const Key& key, const Value& value) {
    const size_t position = find_position(key);
    if (has_key_at(position, key)) {
      entries_[position].value = value;
    } else {
      entries_.insert(entries_.begin() + position, {key, value});
    }
  }

  void erase(const Key& key) {
    if (const size_t position = find_position(key); has_key_at(position, key)) {
      entries_.erase(entries_.begin() + position);
    }
  }

  template <typename Predicate>
  void erase_if(Predicate predicate) {
    std::erase_if(entries_, predicate);
  }

  [[nodiscard]] ByteView get_bytes() const {
    return {reinterpret_cast<const char*>(entries_.data()), entries_.size() * sizeof(Entry)};
  }

  void write(ByteWriter& writer) const {
    writer.write(static_cast<uint32_t>(entries_.size()));
    writer.write_bytes(get_bytes());
  }

  /// Fails unless the keys ascend strictly.
  void read(ByteReader& reader) {
    entries_.resize(read_count(reader, reader.get_remaining().size() / sizeof(Entry)));
    const ByteView bytes = reader.read_bytes(entries_.size() * sizeof(Entry));
    std::copy(bytes.begin(), bytes.end(), reinterpret_cast<char*>(entries_.data()));
    const auto is_misordered = [](const Entry& left, const Entry& right) {
      return left.key >= right.key;
    };
    if (std::adjacent_find(entries_.begin(), entries_.end(), is_misordered) != entries_.end()) {
      reader.fail();
    }
  }

 private:
  [[nodiscard]] size_t find_position(const Key& key) const {
    if (entries_.empty()) {
      return 0;
    }
    // The branches of std::partition_point() would be mispredicted.
    size_t position = 0;
    for (size_t count = entries_.size(); count > 1; count -= count / 2) {
      position += count / 2 * static_cast<size_t>(entries_[position + count / 2 - 1].key < key);
    }
    return position + static_cast<size_t>(entries_[position].key < key);
  }

  [[nodiscard]] bool has_key_at(size_t position, const Key& key) const {
    return position < entries_.size() && entries_[position].key == key;
  }

  std::vector<Entry> entries_;
};

}  // namespace tickarena::world
