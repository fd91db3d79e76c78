import { Particle, ParticleContainer, type Texture } from "pixi.js";
import type { Pose } from "../geometry";

/** Sprites of one atlas that are listed anew for every frame and drawn in one call. */
export class SpriteBatch {
  readonly container = new ParticleContainer({
    dynamicProperties: { vertex: true, position: true, rotation: true, uvs: true, color: true },
  });
  private readonly pool: { particle: Particle; tint: number }[] = [];

  clear(): void {
    this.container.particleChildren.length = 0;
    this.container.update();
  }

  addSprite(texture: Texture, tint: number, pose: Pose, width: number, height: number): void {
    const particles = this.container.particleChildren;
    const entry = (this.pool[particles.length] ??= {
      particle: new Particle({ texture, tint, anchorX: 0.5, anchorY: 0.5 }),
      tint,
    });
    const { particle } = entry;
    // The setter parses its argument, which is slow for thousands of sprites.
    if (entry.tint !== tint) {
      entry.tint = particle.tint = tint;
    }
    particle.texture = texture;
    particle.x = pose.x;
    particle.y = pose.y;
    particle.rotation = pose.angle;
    particle.scaleX = width / texture.width;
    particle.scaleY = height / texture.height;
    particles.push(particle);
  }
}
