"""The motion predictor of docs/frames.md."""

from dataclasses import dataclass

GRID_UNITS = (2**10, 2**10, 2**20)
CORRECTION_STEPS = (5, 5, 7)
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

    def predict_on_grid(self):
        grid = GRID_UNITS[self.axis]
        distance = TABLES_BY_DRIVEN[self.driven][0][self.age]
        predicted = self.anchor + ((self.velocity * distance + 128) >> 8) * grid // 16
        return (predicted + grid // 2) // grid * grid

    def apply_correction(self, correction):
        offset = correction * CORRECTION_STEPS[self.axis]
        gain = 16384 // max(4 * self.age, 5)
        remaining = TABLES_BY_DRIVEN[self.driven][1][self.age]
        self.anchor = (self.predict_on_grid() + offset * GRID_UNITS[self.axis]) % 2**32
        self.velocity = clamp_magnitude(
            int((self.velocity * remaining + offset * gain) / 256), 32767
        )
        self.age = 0
        self.last = clamp_magnitude(correction, 3)
