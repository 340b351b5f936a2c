// A balancer of TCP, which gives each connection to a node at random. Its arguments are an address, its own port, and the nodes' ports.

import { connect, createServer } from "node:net";
import { argv } from "node:process";
import { pipeline } from "node:stream";

const [host, port, ...nodes] = argv.slice(2);
createServer({ noDelay: true }, (client) => {
  const node = connect({ host, port: Number(nodes[Math.floor(Math.random() * nodes.length)]), noDelay: true });
  pipeline(client, node, client, () => {});
}).listen(Number(port), host);
