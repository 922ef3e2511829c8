import { readFileSync } from 'node:fs';
import { fileURLToPath } from 'node:url';
import { build } from 'esbuild';

/** Committed, so that building and running the ledger needs no Node. */
export const BUNDLE = new URL('../../gateway/src/main/resources/granary/gateway/console/granary.js', import.meta.url);

const LIBRARIES = ['@noble/curves', '@noble/hashes', '@scure/base'];

/** The same sources and lock file give the same bytes anywhere. It is not minified, so that it can be audited. */
export async function bundle(): Promise<string> {
  const { outputFiles } = await build({
    absWorkingDir: fileURLToPath(new URL('..', import.meta.url)),
    entryPoints: ['src/index.ts'],
    bundle: true,
    format: 'esm',
    platform: 'browser',
    target: 'es2022',
    legalComments: 'none',
    banner: { js: '// Generated from clients/typescript by "npm run bundle". Do not edit.' },
    footer: { js: LIBRARIES.map(licenceOf).join('\n') },
    write: false,
  });
  return outputFiles.map((file) => file.text).join('');
}

function licenceOf(library: string): string {
  const licence = readFileSync(new URL(`../node_modules/${library}/LICENSE`, import.meta.url), 'utf8');
  return `/* This file includes ${library}.\n\n${licence.trim()}\n*/`;
}
