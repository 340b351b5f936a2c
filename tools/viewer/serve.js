// Serves the page and the clips on a person's own loopback, so that they do not cross the link.
//
//   node serve.js CLIPS PORT

import { createReadStream, existsSync } from "node:fs";
import { createServer } from "node:http";
import { basename, extname, join } from "node:path";

const [clips, port] = process.argv.slice(2);
const folders = [join(import.meta.dirname, "page"), clips];
/** @type {Record<string, string>} */
const TYPES = { ".html": "text/html", ".js": "text/javascript" };

createServer((request, response) => {
  const path = folders.map((folder) => join(folder, basename(request.url ?? "") || "index.html")).find(existsSync);
  if (!path) return void response.writeHead(404).end();
  response.writeHead(200, { "Content-Type": TYPES[extname(path)] ?? "application/octet-stream", "Cache-Control": "no-store" });
  createReadStream(path, { highWaterMark: 1 << 22 }).pipe(response);
}).listen(Number(port), "127.0.0.1", () => console.log("ready"));
