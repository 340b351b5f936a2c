// What a database would do.

import { randomUUID } from "node:crypto";
import { mkdir, open, readdir, readFile, rename, writeFile } from "node:fs/promises";
import { join } from "node:path";

/**
 * A directory with a file for each record.
 * @template T
 */
export class Records {
  #directory;

  /** @param {string} directory */
  constructor(directory) {
    this.#directory = directory;
  }

  /** @returns {Promise<T[]>} */
  async load() {
    await mkdir(this.#directory, { recursive: true, mode: 0o700 });
    const records = [];
    for (const name of (await readdir(this.#directory)).filter((name) => /^\d.*\.json$/.test(name)).sort()) {
      const path = join(this.#directory, name);
      records.push(await readFile(path, "utf8").then(JSON.parse).catch((cause) => {
        throw new Error(`Cannot read ${path}: ${cause.message}`, { cause });
      }));
    }
    return records;
  }

  /**
   * Resolves once it is on the disk. A crash leaves all of it or none.
   * @param {T} record
   * @param {string} [name] it starts with a time, and replaces an earlier record of that name
   */
  async add(record, name = `${Date.now()}-${randomUUID()}`) {
    const path = join(this.#directory, name);
    await writeFile(path, JSON.stringify(record), { flush: true });
    await rename(path, `${path}.json`);
    const directory = await open(this.#directory);
    await directory.sync().finally(() => directory.close());
  }
}
