/** What needs a file system, and so is not in the browser's bundle. */
import { randomUUID } from 'node:crypto';
import { mkdir, open, readdir, readFile, rename, rm, stat, writeFile } from 'node:fs/promises';
import { dirname, join } from 'node:path';
import { sha256 } from '@noble/hashes/sha2.js';
import { fromHex, type Hex } from './codec/bytes.ts';
import { parseJson, textIn } from './codec/json.ts';
import { encode, hash, i32, i64, struct, text } from './codec/layout.ts';
import { type Signer, signerFromSeed } from './crypto/ed25519.ts';
import { wellFormed } from './errors.ts';
import { bindingPart } from './gateway/floor.ts';
import type { ClientStore } from './gateway/store.ts';
import { Genesis } from './ledger/genesis.ts';

export async function readGenesis(file: string): Promise<Genesis> {
  return Genesis.parse(await readFile(file, 'utf8'));
}

/** A key as the `granary` command writes it: 64 hex digits, in a file that only its owner can read. */
export async function readKey(file: string): Promise<Signer> {
  return signerFromSeed(fromHex(await readSecret(file)));
}

/**
 * Keeps what is learnt of one network in a folder. A newer file is made before an older one is removed, so processes can
 * share the folder without a lock, and no crash can lose anything. The handovers are the lines of `handovers.COUNT`. The floor
 * is the name of an empty file: `HEIGHT.EPOCH`, or `HEIGHT` if the epoch is unknown. A name with a leading zero is ignored: it is
 * a copy that release 0.4 made for its predecessor.
 */
export function folderStore(folder: string): ClientStore {
  const listed = async () => {
    const made = await mkdir(folder, { recursive: true });
    if (made !== undefined) await sync(dirname(made), 'r');
    return readdir(folder);
  };
  const listOf = (count: number) => join(folder, `handovers.${count}`);
  const counts = async () => (await listed()).flatMap((name) => /^handovers\.(\d+)$/.exec(name)?.[1] ?? []).map(Number);
  const loadHandovers = async (): Promise<Hex[]> => {
    const longest = Math.max(0, ...(await counts()));
    try {
      return longest === 0 ? [] : (await readFile(listOf(longest), 'utf8')).split('\n');
    } catch (error) {
      // Another process may have replaced the list by a longer one.
      if (Math.max(...(await counts())) > longest) return loadHandovers();
      throw error;
    }
  };
  const files = async () => {
    return (await listed())
      .filter((name) => /^(0|[1-9]\d*)(\.\d+)?$/.test(name))
      .map((name) => {
        const [height, epoch] = name.split('.').map(Number) as [number, number?];
        return { name, height, epoch };
      });
  };
  return {
    loadHandovers,
    async keepHandovers(handovers) {
      const shorter = (await counts()).filter((count) => count < handovers.length);
      const draft = join(folder, `draft.${randomUUID()}`);
      await writeFile(draft, handovers.join('\n'));
      await sync(draft, 'a');
      await rename(draft, listOf(handovers.length));
      await sync(folder, 'r');
      await Promise.all(shorter.map((count) => rm(listOf(count), { force: true })));
    },
    async load(ends = []) {
      const kept = await files();
      return Math.max(0, ...kept.map(({ height, epoch }) => bindingPart(height, epoch, ends)));
    },
    async raise(height, epoch) {
      const lower = (await files()).filter((kept) => kept.height < height && kept.epoch === epoch);
      await sync(join(folder, epoch === undefined ? `${height}` : `${height}.${epoch}`), 'a');
      await sync(folder, 'r');
      await Promise.all(lower.map(({ name }) => rm(join(folder, name), { force: true })));
    },
  };
}

/** A network that `./granary up` made. Its keys all follow from one secret; a real member keeps its own. */
export interface DemoNetwork {
  readonly genesis: Genesis;
  readonly gateway: string;
  accountKey(account: bigint | number): Signer;
  /** Its key in the newest epoch that `genesis` has learnt. */
  memberKey(member: number): Signer;
}

const DemoSeed = struct({ secret: hash, purpose: text(i32), number: i64 });

export async function openDemo(dir = '.granary'): Promise<DemoNetwork> {
  const genesis = await readGenesis(join(dir, 'genesis.json'));
  const secret = await readSecret(join(dir, 'secret'));
  const plan = parseJson(await readFile(join(dir, 'plan.json'), 'utf8'));
  const port = Number(await readFile(join(dir, 'gateway', 'port'), 'utf8'));
  const key = (purpose: string, number: bigint) =>
    signerFromSeed(sha256(encode(DemoSeed, { secret, purpose, number })));
  return {
    genesis,
    gateway: `http://127.0.0.1:${port}`,
    accountKey: (account) =>
      textIn(plan, 'signing').toLowerCase() === 'shared'
        ? key('member', BigInt(account) % BigInt(genesis.epoch.numbering.founders))
        : key('account', BigInt(account)),
    memberKey: (member) =>
      genesis.handovers
        .map((_, before) => key(`client from epoch ${before + 1}`, BigInt(member)))
        .find(({ publicKey }) => publicKey === genesis.members[member]?.clientKey) ?? key('client', BigInt(member)),
  };
}

async function readSecret(file: string): Promise<Hex> {
  const mode = (await stat(file)).mode & 0o777;
  // Kubernetes mounts a secret with mode 0440 for a process that is not root.
  const isPrivate = process.platform === 'win32' || (mode & 0o077) === 0 || mode === 0o440;
  wellFormed(isPrivate, `the key file ${file} is open to others than its owner. Run: chmod 600 ${file}`);
  const secret = (await readFile(file, 'utf8')).trim();
  wellFormed(/^[0-9a-fA-F]{64}$/.test(secret), `the key file ${file} must hold 64 hexadecimal digits`);
  return secret;
}

async function sync(path: string, flags: 'a' | 'r'): Promise<void> {
  const handle = await open(path, flags);
  try {
    await handle.sync();
  } finally {
    await handle.close();
  }
}
