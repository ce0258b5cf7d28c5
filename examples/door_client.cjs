// Pushes updates through one door, with a client that is made from door.proto and no library of ours.
//
//     npm install @grpc/grpc-js @grpc/proto-loader
//     echo '[{"tag": 1, "driver": "ann", "sequence": 1, "text": "turn left"}]' | node door_client.cjs FOLDER ADDRESS
//
// Each line is a batch. It prints each answer, and ends once every update has one.

const fs = require("node:fs");
const readline = require("node:readline");
const grpc = require("@grpc/grpc-js");
const loader = require("@grpc/proto-loader");

const [folder, address] = process.argv.slice(2);
const proto = `${__dirname}/../crates/homing-door/door.proto`;
const definition = loader.loadSync(proto, { longs: Number, enums: String, defaults: true });
const { Door } = grpc.loadPackageDefinition(definition).homing.door.v1;

const files = ["ca.pem", "dispatcher.key", "dispatcher.pem"].map((it) => fs.readFileSync(`${folder}/${it}`));
const options = { "grpc.ssl_target_name_override": "localhost", "grpc.enable_http_proxy": 0 };
const door = new Door(address, grpc.credentials.createSsl(...files), options);

const call = door.push();
call.on("data", ({ backend, answers, refusals }) => {
  if (backend) console.log(JSON.stringify({ backend }));
  for (const it of [...answers, ...refusals]) console.log(JSON.stringify(it));
});
call.on("end", () => door.close());

async function main() {
  for await (const line of readline.createInterface({ input: process.stdin })) {
    const updates = JSON.parse(line).map(({ text, ...rest }) => ({ ...rest, body: Buffer.from(text) }));
    // This waits for the door's credit.
    await new Promise((written) => call.write({ updates }, written));
  }
  call.end();
}

main();
