"""Decodes the frames and snapshots of docs/frames.md and verifies their view hash."""

import struct
from array import array
from typing import NamedTuple

import xxhash

from client.objects import KIND_DYNAMIC, ObjectSection, fold_words
from client.predictor import AGE_CLASSES, AGE_MAX, GRID_UNITS, AxisPredictor
from client.range_decoder import INITIAL_PROBABILITY, NUMBER_MODEL_COUNT, RangeDecoder
from client.wire import DecodeError, Reader

# Offsets into the persistent models.
HAS_PROPERTIES, HAS_OBJECTS, HAS_MOTION, WAKE_COUNT = range(4)
WAKE_GAP = WAKE_COUNT + NUMBER_MODEL_COUNT
HAS_EVENT = WAKE_GAP + NUMBER_MODEL_COUNT
RESTING_OFFSET = HAS_EVENT + 686
CORRECTION = RESTING_OFFSET + 2 * NUMBER_MODEL_COUNT
MODEL_COUNT = CORRECTION + 2772
# Offsets into one group of correction models.
IS_REVERSED, EXPONENT, CORRECTION_GROUP_SIZE = 36, 48, 66


class Header(NamedTuple):
    tick: int
    state_hash: int
    view_hash: int


def read_header(reader):
    version = reader.read_u8()
    if version != 2:
        raise DecodeError(f"codec version={version}; expected 2")
    return Header(reader.read_varint(), reader.read_u64(), reader.read_u64())


def read_results(reader):
    """Returns a frame's command count, and (status, value) by command index."""
    command_count, result_count = reader.read_varints(2)
    results = {}
    for _ in range(result_count):
        index = reader.read_varint()
        results[index] = reader.read_u8(), reader.read_varint()
    return command_count, results


def get_correction_offset(predictor):
    context = (predictor.driven * 3 + predictor.axis) * 7 + AGE_CLASSES[predictor.age]
    return CORRECTION + context * CORRECTION_GROUP_SIZE


class View:
    def __init__(self, snapshot):
        reader = Reader(snapshot)
        self.header = read_header(reader)
        self.previous_state_hash = reader.read_u64()
        self.bodies, self.joints, self.predictors, self.object_hashes = {}, {}, {}, {}
        self.extensions = {}
        decoder = RangeDecoder(reader.read_tail())
        is_adapted = [INITIAL_PROBABILITY]
        self.models = array("H", [INITIAL_PROBABILITY] * MODEL_COUNT)
        for index in range(MODEL_COUNT):
            if decoder.read_bit(is_adapted):
                self.models[index] = decoder.read_raw(16)
        section = ObjectSection(decoder)
        self.properties = section.read_properties()
        for _ in range(section.read_count()):
            body = section.read_body()
            self.set_body(body)
            if decoder.read_bit(section.models["is_moving"]):
                self.read_predictors(section, self.wake_body(body.id))
        for _ in range(section.read_count()):
            self.set_joint(section.read_joint())
        self.verify_hash()
        self.read_extensions(decoder)

    def apply_frame(self, frame):
        reader = Reader(frame)
        self.previous_state_hash = self.header.state_hash
        self.header = read_header(reader)
        read_results(reader)
        decoder = RangeDecoder(reader.read_tail())
        if decoder.read_bit(self.models, HAS_PROPERTIES):
            self.properties = ObjectSection(decoder).read_properties()
        if decoder.read_bit(self.models, HAS_OBJECTS):
            self.read_objects(decoder)
        if decoder.read_bit(self.models, HAS_MOTION):
            self.read_motion(decoder)
        self.verify_hash()
        self.read_extensions(decoder)

    def read_extensions(self, decoder):
        reader = Reader(decoder.data[decoder.offset :])
        if not reader.data:
            return
        expected_hash = reader.read_u64()
        while reader.has_bytes():
            extension_id = reader.read_u8()
            self.extensions[extension_id] = reader.read_bytes(reader.read_varint())
        self.extensions = {id: data for id, data in self.extensions.items() if data}
        digests = [(id, xxhash.xxh3_64_intdigest(data)) for id, data in self.extensions.items()]
        if sum(fold_words(0, *digest) for digest in digests) % 2**64 != expected_hash:
            raise DecodeError(f"{self.header} has extensions that differ from their hash")

    def set_body(self, body):
        self.bodies[body.id] = body
        self.object_hashes["body", body.id] = body.compute_hash()
        self.predictors.pop(body.id, None)

    def set_joint(self, joint):
        self.joints[joint.id] = joint
        self.object_hashes["joint", joint.id] = joint.compute_hash()

    def wake_body(self, body_id):
        if body_id not in self.bodies or body_id in self.predictors:
            raise DecodeError(f"woken body_id={body_id} is not a resting body")
        body = self.bodies[body_id]
        self.set_body(body._replace(resting_pose=(0, 0, 0)))
        driven = int(body.kind != KIND_DYNAMIC)
        predictors = [AxisPredictor(axis, driven, body.resting_pose[axis]) for axis in range(3)]
        self.predictors[body_id] = predictors
        return predictors

    @staticmethod
    def read_predictors(section, predictors):
        age_class = 0
        for predictor in predictors:
            predictor.age = section.read_tree(7, ("age", age_class))
            age_class = AGE_CLASSES[predictor.age]
            predictor.velocity = section.read_signed(("velocity", predictor.axis == 2, age_class))
            predictor.last = section.read_tree(3, ("last", age_class, predictor.velocity < 0)) - 3

    def read_objects(self, decoder):
        if decoder.read_raw(1):
            self.bodies, self.joints, self.predictors, self.object_hashes = {}, {}, {}, {}
        section = ObjectSection(decoder)
        for _ in range(section.read_count()):
            self.set_body(section.read_body())
        for _ in range(section.read_count()):
            self.set_joint(section.read_joint())
        for kind, tables in ("joint", [self.joints]), ("body", [self.bodies, self.predictors]):
            for _ in range(section.read_count()):
                object_id = section.read_id()
                self.object_hashes.pop((kind, object_id), None)
                for table in tables:
                    table.pop(object_id, None)

    def read_motion(self, decoder):
        body_id = 0
        for _ in range(decoder.read_number(self.models, WAKE_COUNT)):
            body_id += 1 + decoder.read_number(self.models, WAKE_GAP)
            self.wake_body(body_id)
        event_ids = [id for id in sorted(self.predictors) if self.read_event(decoder, id)]
        masks = {id: self.read_mask(decoder, id) for id in event_ids}
        previous_corrections = [0, 0, 0]
        for body_id, mask in masks.items():
            self.read_corrections(decoder, body_id, mask, previous_corrections)
        for body_id, mask in masks.items():
            if mask == 0:
                self.read_resting_pose(decoder, body_id)

    def read_event(self, decoder, body_id):
        context = self.predictors[body_id][0].driven
        for predictor in self.predictors[body_id]:
            predictor.age = min(predictor.age + 1, AGE_MAX)
            context = context * 7 + AGE_CLASSES[predictor.age]
        return decoder.read_bit(self.models, HAS_EVENT + context)

    def read_mask(self, decoder, body_id):
        mask = 0
        for predictor in self.predictors[body_id]:
            context = (predictor.get_size() * 3 + predictor.get_speed()) * 4 + mask
            is_corrected = decoder.read_bit(self.models, get_correction_offset(predictor) + context)
            mask |= is_corrected << predictor.axis
        return mask

    def read_corrections(self, decoder, body_id, mask, previous_corrections):
        is_large = False
        for predictor in self.predictors[body_id]:
            if not mask >> predictor.axis & 1:
                continue
            offset = get_correction_offset(predictor)
            context = predictor.get_speed()
            for value in predictor.velocity, previous_corrections[predictor.axis]:
                context = 2 * context + ((value < 0) != (predictor.last < 0))
            is_reversed = decoder.read_bit(self.models, offset + IS_REVERSED + context)
            offset += EXPONENT + 3 * (2 * predictor.get_size() + is_large)
            exponent = 0
            while exponent < 20 and decoder.read_bit(self.models, offset + min(exponent, 2)):
                exponent += 1
            magnitude = decoder.read_mantissa(exponent)
            is_negative = is_reversed != (predictor.last < 0)
            correction = -magnitude if is_negative else magnitude
            predictor.apply_correction(correction)
            previous_corrections[predictor.axis] = correction
            is_large |= magnitude > 1

    def read_resting_pose(self, decoder, body_id):
        pose = []
        for predictor in self.predictors[body_id]:
            offset = RESTING_OFFSET + NUMBER_MODEL_COUNT * (predictor.axis == 2)
            residual = decoder.read_signed(self.models, offset) * GRID_UNITS[predictor.axis]
            pose.append((predictor.predict_on_grid() + residual) % 2**32)
        self.set_body(self.bodies[body_id]._replace(resting_pose=tuple(pose)))

    def verify_hash(self):
        moving_bodies = b"".join(
            struct.pack(
                "<4I3H3B3bI",
                *(body_id, x.anchor, y.anchor, angle.anchor),
                *(x.velocity % 2**16, y.velocity % 2**16, angle.velocity % 2**16),
                *(x.age, y.age, angle.age, x.last, y.last, angle.last, x.driven),
            )
            for body_id, (x, y, angle) in sorted(self.predictors.items())
        )
        view_hash = fold_words(
            3,
            self.header.tick,
            self.header.state_hash,
            self.previous_state_hash,
            sum(self.object_hashes.values()) % 2**64,
            *self.properties,
            xxhash.xxh3_64_intdigest(self.models.tobytes()),
            xxhash.xxh3_64_intdigest(moving_bodies),
        )
        if view_hash != self.header.view_hash:
            raise DecodeError(f"{self.header} decodes to view_hash={view_hash}")
