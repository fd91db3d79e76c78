"""The range decoder of docs/frames.md. A model is addressed by a list and an index into it."""

from client.wire import decode_zigzag

INITIAL_PROBABILITY = 32768
NUMBER_MODEL_COUNT = 33


class RangeDecoder:
    def __init__(self, data):
        self.data = data
        self.offset = 0
        self.range = 2**64 - 1
        self.code = self.read_word() << 32 | self.read_word()

    def read_word(self):
        self.offset += 4
        return int.from_bytes(self.data[self.offset - 4 : self.offset].ljust(4, b"\0"), "big")

    def normalize_range(self):
        if self.range < 2**32:
            self.range <<= 32
            self.code = (self.code << 32 | self.read_word()) % 2**64

    def read_bit(self, models, index=0):
        probability = models[index]
        split = (self.range >> 16) * probability
        is_set = self.code < split
        if is_set:
            self.range = split
            models[index] += (65535 - probability) >> 6
        else:
            self.code -= split
            self.range -= split
            models[index] -= probability >> 6
        self.normalize_range()
        return int(is_set)

    def read_raw(self, bit_count):
        self.range >>= bit_count
        result = min(self.code // self.range, 2**bit_count - 1)
        self.code -= result * self.range
        self.normalize_range()
        return result

    def read_tree(self, bit_count, models, offset=0):
        node = 1
        for _ in range(bit_count):
            node = 2 * node + self.read_bit(models, offset + node)
        return node - 2**bit_count

    def read_mantissa(self, exponent):
        result = 1
        while exponent > 0:
            bit_count = min(exponent, 16)
            result = result << bit_count | self.read_raw(bit_count)
            exponent -= bit_count
        return result

    def read_number(self, models, offset=0):
        if not self.read_bit(models, offset):
            return 0
        return self.read_mantissa(self.read_tree(5, models, offset + 1))

    def read_signed(self, models, offset=0):
        return decode_zigzag(self.read_number(models, offset))
