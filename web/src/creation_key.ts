/**
 * Gives the repetitions of a failed creation one idempotency key, because the request may have taken
 * effect. The servers combine the key with the request, so a changed form creates another arena.
 */
export class CreationKey {
  private key?: string;

  async runCreation<Result>(create: (idempotencyKey: string) => Promise<Result>): Promise<Result> {
    this.key ??= crypto.getRandomValues(new Uint32Array(4)).join("-");
    const result = await create(this.key);
    this.key = undefined;
    return result;
  }
}
