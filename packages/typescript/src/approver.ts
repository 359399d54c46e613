// Follows docs/reference/api.md#the-bytes-of-an-approval.
import { type Cipher, createCipheriv, createHash, createHmac, createPrivateKey, createPublicKey, diffieHellman } from "node:crypto";
import { type Job, orThrow, take } from "./client.js";
import { failure } from "./errors.js";
import { pathText } from "./keys.js";

export interface ApproverSettings {
  /** The text of the approver's own secret, from `oncesig client init`. */
  secret: string;
  /** What `oncesig manifest verify --json` prints for a manifest that you trust. */
  manifest: string;
  /** The `id` in the card of the client whose jobs are approved. */
  client: string;
}

interface Manifest {
  id: string;
  parties: { number: number; approval: string }[];
  done?: boolean;
  predecessor?: Manifest;
}

type Bytes = Uint8Array | string; // a string stands for its UTF-8

const hex = (text: string) => Buffer.from(text, "hex");
const join = (...parts: Bytes[]) => Buffer.concat(parts.map((part) => Buffer.from(part)));
const sha256 = (...parts: Bytes[]) => createHash("sha256").update(join(...parts)).digest();
const hmac = (key: Buffer, ...parts: Bytes[]) => createHmac("sha256", key).update(join(...parts.map(counted))).digest();
const counted = (part: Bytes) => join(Buffer.of(Buffer.byteLength(part)), part);

// node:crypto takes a bare X25519 key only inside DER.
const privateX25519 = (raw: Buffer) => createPrivateKey({ format: "der", type: "pkcs8", key: join(hex("302e020100300506032b656e04220420"), raw) });
const publicX25519 = (raw: Buffer) => createPublicKey({ format: "der", type: "spki", key: join(hex("302a300506032b656e032100"), raw) });

// A tag is the last block of AES-CBC with an IV of zeros. Chaining by hand lets one cipher serve every digest.
function tag(aes: Cipher, digest: Buffer): Buffer {
  const block = aes.update(digest.subarray(0, 16));
  for (let i = 0; i < 16; i++) block[i] ^= digest[16 + i];
  return aes.update(block);
}

function rootIn(secret: string): Buffer {
  const [root, check] = ["root", "check"].map((field) => new RegExp(`^\\s*${field}\\s*=\\s*['"]\\s*([0-9a-f]+)\\s*['"]`, "im").exec(secret)?.[1]);
  if (!root || !check) throw failure("invalid", "give the whole text of a file that `oncesig client init` wrote, and not its name", "secret");
  // The check covers the kind of secret too.
  if (hmac(hex(root), "check client secret").toString("hex", 0, 8) !== check.toLowerCase()) throw failure("invalid", "the secret is damaged, or is not a client's; restore it from its backup", "secret");
  return hex(root);
}

/** The second client, whose word the operators' policies may demand for each job. It needs no connection, and can sign nothing. */
export class Approver {
  readonly #client: Buffer;
  readonly #epochs: { id: Buffer; parties: Cipher[] }[] = [];

  constructor({ secret, manifest, client }: ApproverSettings) {
    if (!/^[0-9a-f]{32}$/i.test(client)) throw failure("invalid", "a client's ID is the 32 hex digits of `id` in its card", "client");
    const privateKey = privateX25519(hmac(rootIn(secret), "client approval"));
    const own = createPublicKey(privateKey).export({ format: "der", type: "spki" }).subarray(-32);
    this.#client = hex(client);
    if (this.#client.equals(sha256("oncesig client v1", own).subarray(0, 16))) throw failure("invalid", "a client cannot be its own approver", "client");
    try {
      let epoch = JSON.parse(manifest) as Manifest | undefined;
      do {
        const { id, parties, done, predecessor } = epoch as Manifest;
        const ciphers = parties.sort((a, b) => a.number - b.number).map(({ approval }) => {
          const shared = diffieHellman({ privateKey, publicKey: publicX25519(hex(approval)) });
          return createCipheriv("aes-256-ecb", hmac(hex(id), "approval tag v1", shared, own, hex(approval)), null).setAutoPadding(false);
        });
        if (!done) this.#epochs.push({ id: hex(id), parties: ciphers });
        epoch = predecessor;
      } while (epoch);
    } catch {
      throw failure("invalid", "give the text that `oncesig manifest verify --json` prints", "manifest");
    }
  }

  /**
   * Returns the job's `approval`, and judges nothing. An approval cannot be withdrawn, so to enforce a limit,
   * count the job's name, key, path and message durably before you hand it out, and give nothing back.
   */
  approve(given: Job): Uint8Array {
    const { job, key, path, message } = orThrow(take(given, "ed25519"));
    const subject = join(hex(key), sha256(message), "@", sha256(job).toString("hex", 0, 16), path === undefined ? "" : pathText(path));
    const parts = this.#epochs.map(({ id, parties }) => {
      const digest = sha256("oncesig1 okay", this.#client, sha256("oncesig1 task", id, subject));
      return counted(join(id.subarray(0, 4), ...parties.map((aes) => tag(aes, digest))));
    });
    return new Uint8Array(join(...parts));
  }
}
