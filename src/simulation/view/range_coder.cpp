#include "simulation/view/range_coder.hpp"

namespace tickarena::view {

void RangeEncoder::write_word(Bytes& output, size_t start_offset, uint64_t low, bool has_carry) {
  for (size_t offset = output.size(); has_carry && offset > start_offset; --offset) {
    char& byte = output[offset - 1];
    byte = static_cast<char>(static_cast<uint8_t>(byte) + 1);
    has_carry = byte == 0;
  }
  for (int shift = 56; shift >= 32; shift -= 8) {
    output.push_back(static_cast<char>(low >> shift));
  }
}

}  // namespace tickarena::view
