// A browser has none of Node's modules, so the vectors are checked again without them.
Object.assign(process, { getBuiltinModule: undefined });
const { nodeCrypto } = await import('../src/platform.ts');
if (nodeCrypto !== undefined) throw new Error("Node's modules are still in use");

await import('./signature.test.ts');
await import('./golden.test.ts');

export {};
