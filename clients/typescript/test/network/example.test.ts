import assert from 'node:assert/strict';
import { execFile } from 'node:child_process';
import { readFile } from 'node:fs/promises';
import { test } from 'node:test';
import { promisify } from 'node:util';
import { DIR } from './network.ts';

test("the README's example is the one that runs, and it pays", async () => {
  const example = await readFile('examples/pay.ts', 'utf8');
  const { stdout } = await promisify(execFile)('npm', ['run', '--silent', 'example', '--', DIR]);

  assert.ok((await readFile('README.md', 'utf8')).includes(example));
  assert.match(stdout, /^Settled at height \d+.*\nAccount 2 has \d+/);
});
