// Serves a file that never ends.
//
//   node download.js ADDRESS PORT

import { createReadStream } from "node:fs";
import { createServer } from "node:http";

const [address, port] = process.argv.slice(2);

createServer((_, response) => createReadStream("/dev/zero").pipe(response)).listen(Number(port), address, () => console.log("ready"));
