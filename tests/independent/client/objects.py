"""The object sections of docs/frames.md, and the hashes of their bodies and joints."""

from collections import defaultdict
from typing import NamedTuple

from client.predictor import GRID_UNITS
from client.range_decoder import INITIAL_PROBABILITY
from client.wire import DecodeError

KIND_DYNAMIC = 2
SHAPE_CIRCLE, SHAPE_BOX, SHAPE_POLYGON = range(3)


def fold_words(value, *words):
    for word in words:
        value ^= word
        value = (value ^ value >> 30) * 0xBF58476D1CE4E5B9 % 2**64
        value = (value ^ value >> 27) * 0x94D049BB133111EB % 2**64
        value ^= value >> 31
    return value


def pack_pair(low, high):
    return low % 2**32 | high % 2**32 << 32


class Body(NamedTuple):
    id: int
    kind: int
    shape: int
    owner: int
    half_extent: tuple
    vertices: list
    resting_pose: tuple

    def compute_hash(self):
        return fold_words(
            1,
            pack_pair(self.id, self.owner),
            pack_pair(*self.half_extent),
            pack_pair(*self.resting_pose[:2]),
            pack_pair(self.resting_pose[2], self.kind | self.shape << 8),
            *(pack_pair(*vertex) for vertex in self.vertices),
        )


class Joint(NamedTuple):
    id: int
    kind: int
    owner: int
    body_ids: tuple
    anchor_a: tuple
    anchor_b: tuple

    def compute_hash(self):
        pairs = (self.id, self.owner), self.body_ids, self.anchor_a, self.anchor_b
        return fold_words(2, *(pack_pair(*pair) for pair in pairs), self.kind)


class ObjectSection:
    def __init__(self, decoder):
        self.decoder = decoder
        self.models = defaultdict(lambda: [INITIAL_PROBABILITY] * 128)
        self.id = 0
        self.width = 0
        self.pose = (0, 0, 0)

    def read_number(self, name):
        return self.decoder.read_number(self.models[name])

    def read_signed(self, name):
        return self.decoder.read_signed(self.models[name])

    def read_tree(self, bit_count, name):
        return self.decoder.read_tree(bit_count, self.models[name])

    def read_count(self):
        count = self.read_number("count")
        if count > 32768:
            raise DecodeError(f"count={count} exceeds 32768")
        return count

    def read_offset(self):
        return self.read_signed("offset") << 10, self.read_signed("offset") << 10

    def read_id(self):
        self.id = (self.id + 1 + self.read_signed("id")) % 2**32
        return self.id

    def read_properties(self):
        """Returns the four words that the properties contribute to the view hash."""
        values = [self.decoder.read_raw(1), self.decoder.read_raw(1)]
        values += [self.read_signed("property") for _ in range(6)]
        return [pack_pair(*values[index : index + 2]) for index in range(0, 8, 2)]

    def read_body(self):
        body_id = self.read_id()
        kind, shape = self.read_tree(2, "body_kind"), self.read_tree(2, "shape_kind")
        owner = self.read_number("owner")
        half_extent, vertices = (0, 0), []
        if shape == SHAPE_POLYGON:
            vertices = [self.read_offset() for _ in range(self.read_count())]
        else:
            self.width += self.read_signed("width") << 10
            height = self.width + (self.read_signed("height") << 10) if shape == SHAPE_BOX else 0
            half_extent = self.width, height
        self.pose = tuple(
            (self.pose[axis] + self.read_signed(("pose", axis)) * GRID_UNITS[axis]) % 2**32
            for axis in range(3)
        )
        return Body(body_id, kind, shape, owner, half_extent, vertices, self.pose)

    def read_joint(self):
        joint_id, kind = self.read_id(), self.read_tree(3, "joint_kind")
        owner = self.read_number("owner")
        body_ids = self.read_number("joint_body"), self.read_number("joint_body")
        return Joint(joint_id, kind, owner, body_ids, self.read_offset(), self.read_offset())
