/**
 * Node's own modules, which are undefined in a browser. They encode, hash, sign and speak HTTP many times faster than portable
 * code does. They are not imported, so that a bundler needs no settings.
 */
export const nodeBuffer = globalThis.process?.getBuiltinModule?.('node:buffer').Buffer;
export const nodeCrypto = globalThis.process?.getBuiltinModule?.('node:crypto');
export const nodeHttp = globalThis.process?.getBuiltinModule?.('node:http');
export const nodeHttps = globalThis.process?.getBuiltinModule?.('node:https');
