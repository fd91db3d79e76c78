#include "simulation/frozen/formats/definitions.hpp"

namespace tickarena::frozen::physics {
namespace {

void write_vector(ByteWriter& writer, Vector2 vector) {
  writer.write(vector.x);
  writer.write(vector.y);
}

Vector2 read_vector(ByteReader& reader) {
  return {reader.read<int32_t>(), reader.read<int32_t>()};
}

/// Reads one byte and fails if it exceeds `maximum`.
template <typename Value>
Value read_bounded(ByteReader& reader, Value maximum) {
  const auto value = reader.read<uint8_t>();
  if (value > static_cast<uint8_t>(maximum)) {
    reader.fail();
    return Value{};
  }
  return static_cast<Value>(value);
}

void write_shape(ByteWriter& writer, const Shape& shape) {
  writer.write(static_cast<uint8_t>(shape.type));
  if (shape.type == ShapeType::kCircle) {
    writer.write(shape.half_extents.x);
  } else if (shape.type == ShapeType::kBox) {
    write_vector(writer, shape.half_extents);
  } else {
    writer.write(shape.vertex_count);
    for (uint32_t index = 0; index < shape.vertex_count && index < kPolygonVertexCountMax;
         ++index) {
      write_vector(writer, shape.vertices[index]);
    }
  }
}

Shape read_shape(ByteReader& reader) {
  Shape shape{.type = read_bounded(reader, ShapeType::kPolygon)};
  if (shape.type == ShapeType::kCircle) {
    return make_circle(reader.read<Fixed>());
  }
  if (shape.type == ShapeType::kBox) {
    shape.half_extents = read_vector(reader);
    return shape;
  }
  shape.vertex_count = read_bounded<uint8_t>(reader, kPolygonVertexCountMax);
  for (uint32_t index = 0; index < shape.vertex_count; ++index) {
    shape.vertices[index] = read_vector(reader);
  }
  return shape;
}

}  // namespace

void write_settings(ByteWriter& writer, const Settings& settings) {
  write_vector(writer, settings.gravity);
  writer.write(settings.linear_damping);
  writer.write(settings.angular_damping);
}

Settings read_settings(ByteReader& reader) {
  return {.gravity = read_vector(reader),
          .linear_damping = reader.read<Fixed>(),
          .angular_damping = reader.read<Fixed>()};
}

void write_body(ByteWriter& writer, const BodyDefinition& definition) {
  writer.write(static_cast<uint8_t>(definition.type));
  write_shape(writer, definition.shape);
  write_vector(writer, definition.position);
  writer.write(definition.angle);
  write_vector(writer, definition.velocity);
  writer.write(definition.angular_velocity);
  writer.write(definition.density);
  writer.write(definition.friction);
  writer.write(definition.restitution);
}

BodyDefinition read_body(ByteReader& reader) {
  return {.type = read_bounded(reader, BodyType::kDynamic),
          .shape = read_shape(reader),
          .position = read_vector(reader),
          .angle = reader.read<Angle>(),
          .velocity = read_vector(reader),
          .angular_velocity = reader.read<Fixed>(),
          .density = reader.read<Fixed>(),
          .friction = reader.read<Fixed>(),
          .restitution = reader.read<Fixed>()};
}

void write_joint(ByteWriter& writer, const JointDefinition& definition) {
  writer.write(static_cast<uint8_t>(definition.type));
  writer.write(definition.body_a.value);
  writer.write(definition.body_b.value);
  write_vector(writer, definition.anchor_a);
  write_vector(writer, definition.anchor_b);
  writer.write(definition.length);
  writer.write(definition.frequency);
  writer.write(definition.damping_ratio);
  writer.write(definition.axis_angle);
  writer.write(definition.has_limits);
  writer.write(definition.lower_limit);
  writer.write(definition.upper_limit);
  writer.write(definition.motor_speed);
  writer.write(definition.motor_force_max);
}

JointDefinition read_joint(ByteReader& reader) {
  return {.type = read_bounded(reader, JointType::kWeld),
          .body_a = {reader.read<uint32_t>()},
          .body_b = {reader.read<uint32_t>()},
          .anchor_a = read_vector(reader),
          .anchor_b = read_vector(reader),
          .length = reader.read<Fixed>(),
          .frequency = reader.read<Fixed>(),
          .damping_ratio = reader.read<Fixed>(),
          .axis_angle = reader.read<Angle>(),
          .has_limits = read_bounded(reader, true),
          .lower_limit = reader.read<Fixed>(),
          .upper_limit = reader.read<Fixed>(),
          .motor_speed = reader.read<Fixed>(),
          .motor_force_max = reader.read<Force>()};
}

}  // namespace tickarena::frozen::physics
