import { Client, State, loadCredentials, transfer } from "@tollgate-clearing/client";

const [door, credentials] = process.argv.slice(2);
const client = await Client.connect({ servers: [door], credentials: loadCredentials(credentials) });
const terms = transfer(7n, 8n, 250n, "EUR");
const payment = await client.pay(await client.freshId(terms), terms);
console.log(State[payment.state]);
client.close();
