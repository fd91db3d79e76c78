"""The motion predictor of docs/frames.md."""

from dataclasses import dataclass

GRID_UNITS = (2**10, 2**10, 2**20)
CORRECTION_STEPS = (6, 6, 9)
# (offset, drift) by whether the axis is the angle, the age is above 2, and the sign is reversed.
FIRST_STEPS = (
    (((7, 9), (6, 8)), ((6, 11), (6, 6))),
    (((10, 12), (9, 10)), ((8, 12), (8, 8))),
)
AGE_MAX = 127


def build_tables(decay):
    distances, remaining = [0], [256]
    velocity, distance = 65536, 0
    for _ in range(AGE_MAX):
        velocity -= velocity * decay // 1024
        distance += velocity
        distances.append(distance >> 8)
        remaining.append(velocity >> 8)
    return distances, remaining


TABLES_BY_DRIVEN = (build_tables(33), build_tables(0))
AGE_CLASSES = [min(max(age - 1, 0).bit_length(), 6) for age in range(AGE_MAX + 1)]


def clamp_magnitude(value, limit):
    return max(-limit, min(limit, value))


@dataclass
class AxisPredictor:
    axis: int
    driven: int
    anchor: int
    velocity: int = 0
    age: int = AGE_MAX
    last: int = 0

    def get_size(self):
        return max(abs(self.last), 1) - 1

    def get_speed(self):
        return (abs(self.velocity) > 8) + (abs(self.velocity) > 48)

    def predict_on_grid(self):
        grid = GRID_UNITS[self.axis]
        distance = TABLES_BY_DRIVEN[self.driven][0][self.age]
        predicted = self.anchor + ((self.velocity * distance + 128) >> 8) * grid // 16
        return (predicted + grid // 2) // grid * grid

    def apply_correction(self, correction):
        is_reversed = (correction < 0) != (self.last < 0)
        offset, drift = FIRST_STEPS[self.axis == 2][self.age > 2][is_reversed]
        excess = (abs(correction) - 1) * CORRECTION_STEPS[self.axis]
        sign = -1 if correction < 0 else 1
        offset, drift = sign * (offset + excess), sign * (drift + 2 * excess)
        gain = 16384 // max(4 * self.age, 5)
        remaining = TABLES_BY_DRIVEN[self.driven][1][self.age]
        self.anchor = (self.predict_on_grid() + offset * GRID_UNITS[self.axis]) % 2**32
        self.velocity = clamp_magnitude(
            int((2 * self.velocity * remaining + drift * gain) / 512), 32767
        )
        self.age = 0
        self.last = clamp_magnitude(correction, 3)
