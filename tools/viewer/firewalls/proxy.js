// A school's HTTP proxy: it does nothing but CONNECT to port 443.

import { createServer } from "node:http";
import { connect } from "node:net";

createServer((_, response) => response.writeHead(403).end()).on("connect", (request, near) => {
  const [host, port] = (request.url ?? "").split(":");
  near.on("error", () => {});
  if (port !== "443" || !host.endsWith(".test")) return void near.end("HTTP/1.1 403 Forbidden\r\n\r\n");
  const far = connect({ host, port: 443, noDelay: true }, () => {
    near.write("HTTP/1.1 200 OK\r\n\r\n");
    near.pipe(far).pipe(near);
  });
  far.on("error", () => near.destroy());
  near.on("close", () => far.destroy());
}).listen(Number(process.argv[2]), () => console.log("ready"));
