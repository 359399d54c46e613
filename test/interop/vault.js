// Makes a key, signs and verifies through node-vault, at VAULT_ADDR with
// VAULT_TOKEN. It prints each reply as a line of JSON.
import connect from 'node-vault';

const vault = connect();
const show = (reply) => (console.log(JSON.stringify(reply)), reply);
show(await vault.write('transit/keys/node', { type: 'ed25519' }));
show(await vault.read('transit/keys/node'));
show(await vault.list('transit/keys'));
const { signature } = show(await vault.write('transit/sign/node', { input: 'aGk=' })).data;
show(await vault.write('transit/verify/node', { input: 'aGk=', signature }));
