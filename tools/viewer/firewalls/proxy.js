// A school's HTTP proxy: it does nothing but CONNECT to port 443. Past its limit, connections wait in line, as in tinyproxy.

import { createServer } from "node:http";
import { connect } from "node:net";

let free = Number(process.argv[3]);
/** @type {(() => void)[]} */
const line = [];
const serve = () => {
  while (free > 0 && line.length > 0) line.shift()?.();
};

createServer((_, response) => response.writeHead(403).end()).on("connect", (request, near) => {
  const [host, port] = (request.url ?? "").split(":");
  near.on("error", () => {});
  if (port !== "443" || !host.endsWith(".test")) return void near.end("HTTP/1.1 403 Forbidden\r\n\r\n");
  line.push(() => {
    if (near.destroyed) return;
    free--;
    const far = connect({ host, port: 443, noDelay: true }, () => {
      near.write("HTTP/1.1 200 OK\r\n\r\n");
      near.pipe(far).pipe(near);
    });
    far.on("error", () => {}).on("close", () => (far.errored ? near.destroy() : near.end(), free++, serve()));
    near.on("close", () => far.destroy());
  });
  serve();
}).listen(Number(process.argv[2]), () => console.log("ready"));
