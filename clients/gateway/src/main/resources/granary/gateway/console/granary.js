// Generated from clients/typescript by "npm run bundle". Do not edit.

// node_modules/@scure/base/index.js
var freeze = (fn) => Object.freeze(fn());
function isBytes(a) {
  return a instanceof Uint8Array || ArrayBuffer.isView(a) && a.constructor.name === "Uint8Array" && "BYTES_PER_ELEMENT" in a && a.BYTES_PER_ELEMENT === 1;
}
function abytes(b) {
  if (!isBytes(b))
    throw new TypeError("Uint8Array expected");
}
function afn(input) {
  if (typeof input !== "function")
    throw new TypeError("function expected");
  return true;
}
function astr(label, input) {
  if (typeof input !== "string")
    throw new TypeError(`${label}: string expected`);
  return true;
}
function anumber(n, title = "number") {
  if (typeof n !== "number")
    throw new TypeError(`${title}: expected number, got ${typeof n}`);
  if (!Number.isSafeInteger(n))
    throw new RangeError(`${title}: expected safe integer, got ${n}`);
}
function chain(...args) {
  const id = (a) => a;
  const wrap = (a, b) => (c) => a(b(c));
  const encode2 = args.map((x) => x.encode).reduceRight(wrap, id);
  const decode2 = args.map((x) => x.decode).reduce(wrap, id);
  return { encode: encode2, decode: decode2 };
}
function normalize(fn) {
  afn(fn);
  return { encode: (from) => from, decode: (to) => fn(to) };
}
var powers = /* @__PURE__ */ (() => {
  let res = [];
  for (let i = 0; i < 40; i++)
    res.push(2 ** i);
  return res;
})();
var asciiDecoder = /* @__PURE__ */ (() => {
  try {
    const decoder = new TextDecoder();
    return decoder.decode(Uint8Array.of(65, 48, 43, 127)) === "A0+\x7F" ? decoder : void 0;
  } catch (e) {
    return void 0;
  }
})();
var B2S_CHUNK = 8192;
function charcodesToString(codes) {
  const len = codes.length;
  if (asciiDecoder !== void 0 && len >= 12)
    return asciiDecoder.decode(codes);
  if (len <= B2S_CHUNK)
    return String.fromCharCode.apply(null, codes);
  let res = "";
  for (let i = 0; i < len; i += B2S_CHUNK)
    res += String.fromCharCode.apply(null, codes.subarray(i, i + B2S_CHUNK));
  return res;
}
function radix2(bits) {
  anumber(bits);
  if (bits <= 0 || bits > 8)
    throw new RangeError("radix2: bits should be in (0..8]");
  const mask = powers[bits] - 1;
  return {
    encode: (bytes2) => {
      abytes(bytes2);
      const len = bytes2.length;
      const res = new Uint8Array(Math.ceil(len * 8 / bits));
      let carry = 0;
      let pos = 0;
      let j = 0;
      for (let i = 0; i < len; ) {
        if (i + 2 < len) {
          carry = carry << 24 | bytes2[i] << 16 | bytes2[i + 1] << 8 | bytes2[i + 2];
          pos += 24;
          i += 3;
        } else {
          carry = (carry << 8 | bytes2[i]) & 65535;
          pos += 8;
          i++;
        }
        for (; ; ) {
          pos -= bits;
          res[j++] = carry >> pos & mask;
          if (pos < bits)
            break;
        }
      }
      if (pos > 0)
        res[j] = carry << bits - pos & mask;
      return res;
    },
    decode: (digits) => {
      const len = digits.length;
      const res = new Uint8Array(Math.floor(len * bits / 8));
      let carry = 0;
      let pos = 0;
      let j = 0;
      for (let i = 0; i < len; i++) {
        carry = (carry << bits | digits[i]) & 65535;
        pos += bits;
        for (; pos >= 8; pos -= 8)
          res[j++] = carry >> pos - 8 & 255;
      }
      carry = carry << 8 - pos & 255;
      if (pos >= bits)
        throw new Error("Excess padding");
      if (carry > 0)
        throw new Error(`Non-zero padding: ${carry}`);
      return res;
    }
  };
}
function alphabet(letters, aliases) {
  const len = letters.length;
  if (len > 128)
    throw new Error("alphabet: max 128 letters");
  const encTable = new Uint8Array(len);
  const decTable = new Int8Array(128).fill(-1);
  for (let i = 0; i < len; i++) {
    const code = letters.charCodeAt(i);
    if (letters.codePointAt(i) !== code || code > 127)
      throw new Error("alphabet: single-char ASCII letters only");
    encTable[i] = code;
    decTable[code] = i;
  }
  if (aliases !== void 0) {
    for (const alias of Object.keys(aliases)) {
      const code = alias.charCodeAt(0);
      const target = decTable[aliases[alias].charCodeAt(0)];
      if (alias.length !== 1 || code > 127 || target === void 0 || target === -1)
        throw new Error(`alphabet: invalid alias ${alias}`);
      decTable[code] = target;
    }
  }
  return {
    encode: (digits) => {
      const codes = new Uint8Array(digits.length);
      for (let i = 0; i < digits.length; i++) {
        const d = digits[i];
        const code = encTable[d];
        if (code === void 0)
          throw new Error(`alphabet.encode: invalid digit ${d}`);
        codes[i] = code;
      }
      return charcodesToString(codes);
    },
    decode: (input) => {
      astr("decode", input);
      const slen = input.length;
      const digits = new Uint8Array(slen);
      for (let i = 0; i < slen; i++) {
        const code = input.charCodeAt(i);
        const digit = code < 128 ? decTable[code] : -1;
        if (digit === -1)
          throw new Error(`Unknown letter "${input[i]}". Allowed: ${letters}`);
        digits[i] = digit;
      }
      return digits;
    }
  };
}
function padding(bits, chr = "=") {
  anumber(bits);
  astr("padding", chr);
  return {
    encode(data) {
      while (data.length * bits % 8)
        data += chr;
      return data;
    },
    decode(input) {
      astr("decode", input);
      let end = input.length;
      if (end * bits % 8)
        throw new Error("padding: invalid length");
      for (; end > 0 && input[end - 1] === chr; end--) {
        const byte = (end - 1) * bits;
        if (byte % 8 === 0)
          throw new Error("padding: excess padding");
      }
      return input.slice(0, end);
    }
  };
}
var hasBase64Builtin = /* @__PURE__ */ (() => typeof Uint8Array.from([]).toBase64 === "function" && typeof Uint8Array.fromBase64 === "function")();
var ASCII_WHITESPACE = /[\t\n\f\r ]/;
var decodeBase64Builtin = (s, isUrl) => {
  astr("base64", s);
  const alphabet2 = isUrl ? "base64url" : "base64";
  if (s.length > 0 && ASCII_WHITESPACE.test(s))
    throw new Error("invalid base64");
  return Uint8Array.fromBase64(s, { alphabet: alphabet2, lastChunkHandling: "strict" });
};
var base64Fallback = /* @__PURE__ */ freeze(() => chain(radix2(6), alphabet("ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/"), padding(6)));
var base64 = /* @__PURE__ */ freeze(() => hasBase64Builtin ? {
  encode(b) {
    abytes(b);
    return b.toBase64();
  },
  decode(s) {
    return decodeBase64Builtin(s, false);
  }
} : base64Fallback);
var base64urlnopad = /* @__PURE__ */ freeze(() => chain(radix2(6), alphabet("ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_")));
var hexFallback = /* @__PURE__ */ freeze(() => chain(
  radix2(4),
  // Case-insensitive decode via table aliases instead of a toLowerCase pass.
  alphabet("0123456789abcdef", { A: "a", B: "b", C: "c", D: "d", E: "e", F: "f" }),
  normalize((s) => {
    astr("hex", s);
    if (s.length % 2 !== 0)
      throw new TypeError(`hex.decode: odd-length string (${s.length})`);
    return s;
  })
));
var hasHexBuiltin = /* @__PURE__ */ (() => (
  // Require both directions before enabling the native hex path so encode/decode stay symmetric.
  typeof Uint8Array.from([]).toHex === "function" && typeof Uint8Array.fromHex === "function"
))();
var hexBuiltin = {
  // Keep local type guards so the native path preserves library-level input errors.
  // Native toHex emits lowercase hex, matching the fallback alphabet and Node's hex strings.
  encode(data) {
    abytes(data);
    return data.toHex();
  },
  // Native fromHex accepts either hex case and rejects odd-length / non-hex syntax.
  decode(s) {
    astr("hex", s);
    return Uint8Array.fromHex(s);
  }
};
var hex = /* @__PURE__ */ freeze(() => hasHexBuiltin ? hexBuiltin : hexFallback);

// src/errors.ts
var GranaryError = class extends Error {
  name = "GranaryError";
};
var MalformedError = class extends GranaryError {
  name = "MalformedError";
};
var EXPLANATIONS = {
  malformed: "the bytes are truncated or not in the ledger's format",
  "bad-signature": "a signature is not valid for this network",
  "unknown-signer": "a signer is not in the committee",
  "too-few-signatures": "there are too few signatures",
  "wrong-network": "the transaction is for another network",
  "not-finalized": "the finalization is not of that block",
  "bad-proof": "the proof does not lead to the signed root",
  "wrong-subject": "the proof is about something other than what was asked",
  "stale-read": "the answer is older than what the reader has seen",
  "false-entries": "an entry was dropped, repeated or invented",
  "withheld-entries": "the entries stop short of all that there are",
  "unknown-epoch": "it is of an epoch whose handover is missing",
  "wrong-epoch": "it was signed with the keys of one epoch, and is about another",
  "bad-charter": "the opening block's amendment cannot be enacted",
  "broken-chain": "the blocks do not form a chain",
  "rival-handover": "two handovers open one epoch with different blocks, so retired keys have been misused",
  misreported: "what the answer says is not what its proof shows"
};
var ProofError = class extends GranaryError {
  constructor(fault, detail = EXPLANATIONS[fault]) {
    super(detail);
    this.fault = fault;
  }
  fault;
  name = "ProofError";
};
var GatewayLiedError = class extends GranaryError {
  name = "GatewayLiedError";
  fault;
  constructor(question, cause) {
    super(`the gateway lied about ${question}: ${cause.message}`, { cause });
    this.fault = cause instanceof ProofError ? cause.fault : "malformed";
  }
};
var NoAnswerError = class extends GranaryError {
  constructor(message, problem) {
    super(message);
    this.problem = problem;
  }
  problem;
  name = "NoAnswerError";
};
var ReleaseTooOldError = class extends GranaryError {
  name = "ReleaseTooOldError";
};
function wellFormed(condition, complaint) {
  if (!condition) throw new MalformedError(complaint);
}
function holds(condition, fault, detail) {
  if (!condition) throw new ProofError(fault, detail);
}
function isVerdict(error) {
  return error instanceof ProofError || error instanceof MalformedError;
}

// src/platform.ts
var nodeBuffer = globalThis.process?.getBuiltinModule?.("node:buffer").Buffer;
var nodeCrypto = globalThis.process?.getBuiltinModule?.("node:crypto");
var nodeHttp = globalThis.process?.getBuiltinModule?.("node:http");
var nodeHttps = globalThis.process?.getBuiltinModule?.("node:https");

// src/codec/bytes.ts
var NOT_HEX = "a value is not hexadecimal";
var DIGITS = Int8Array.from(
  { length: 128 },
  (_, code) => "0123456789abcdef".indexOf(String.fromCharCode(code).toLowerCase())
);
var ENCODER = new TextEncoder();
var DECODER = new TextDecoder("utf-8", { fatal: true, ignoreBOM: true });
function toHex(bytes2) {
  return nodeBuffer?.from(bytes2).toString("hex") ?? hex.encode(bytes2);
}
function hexOfParts(bytes2) {
  const view = nodeBuffer?.from(bytes2.buffer, bytes2.byteOffset, bytes2.length);
  return (start, end) => view?.toString("hex", start, end) ?? hex.encode(bytes2.subarray(start, end));
}
function fromHex(text2) {
  const bytes2 = new Uint8Array(text2.length >> 1);
  hexInto(text2, bytes2, 0);
  return bytes2;
}
function fromHexPooled(text2) {
  const bytes2 = nodeBuffer?.allocUnsafe(text2.length >> 1) ?? new Uint8Array(text2.length >> 1);
  hexInto(text2, bytes2, 0);
  return bytes2;
}
function hexInto(text2, target, start) {
  wellFormed(typeof text2 === "string" && text2.length % 2 === 0, NOT_HEX);
  for (let at = 0; at < text2.length; at += 2) {
    const byte = (DIGITS[text2.charCodeAt(at)] ?? -1) << 4 | (DIGITS[text2.charCodeAt(at + 1)] ?? -1);
    wellFormed(byte >= 0, NOT_HEX);
    target[start + (at >> 1)] = byte;
  }
}
function toBase64(bytes2) {
  return nodeBuffer?.from(bytes2).toString("base64") ?? base64.encode(bytes2);
}
function fromBase64(text2) {
  const lenient = nodeBuffer?.from(text2, "base64");
  if (lenient?.toString("base64") === text2) return new Uint8Array(lenient);
  try {
    return base64.decode(text2);
  } catch {
    throw new MalformedError("a value is not base64");
  }
}
function joined(parts) {
  const bytes2 = new Uint8Array(parts.reduce((length, part) => length + part.length, 0));
  let offset = 0;
  for (const part of parts) {
    bytes2.set(part, offset);
    offset += part.length;
  }
  return bytes2;
}
function toUtf8(text2) {
  return ENCODER.encode(text2);
}
function fromUtf8(bytes2) {
  try {
    return DECODER.decode(bytes2);
  } catch {
    return void 0;
  }
}

// node_modules/@noble/hashes/_u64.js
var fromNumH = (n) => n / 2 ** 32 | 0;
var fromNumL = (n) => n >>> 0;
function setU64FromNum(view, byteOffset, n, isLE) {
  const h = fromNumH(n);
  const l = fromNumL(n);
  view.setUint32(byteOffset, isLE ? l : h, isLE);
  view.setUint32(byteOffset + 4, isLE ? h : l, isLE);
}

// node_modules/@noble/hashes/utils.js
function isBytes2(a) {
  return a instanceof Uint8Array || ArrayBuffer.isView(a) && a.constructor.name === "Uint8Array" && "BYTES_PER_ELEMENT" in a && a.BYTES_PER_ELEMENT === 1;
}
var atitle = (title) => title ? `"${title}" ` : "";
function anumber2(n, title = "") {
  if (typeof n !== "number")
    throw new TypeError(atitle(title) + "expected number, got " + typeof n);
  if (!Number.isSafeInteger(n) || n < 0)
    throw new RangeError(atitle(title) + "expected integer >= 0, got " + n);
  return n;
}
function abool(value, title = "") {
  if (typeof value !== "boolean")
    throw new TypeError(atitle(title) + "expected boolean, got type=" + typeof value);
  return value;
}
function abytes2(value, length, title = "") {
  if (isBytes2(value) && (length === void 0 || value.length === length))
    return value;
  if (length !== void 0)
    anumber2(length, "length");
  const bytes2 = isBytes2(value);
  const ofLen = length !== void 0 ? ` of length ${length}` : "";
  const got = bytes2 ? `length=${value.length}` : `type=${typeof value}`;
  const message = atitle(title) + "expected Uint8Array" + ofLen + ", got " + got;
  if (!bytes2)
    throw new TypeError(message);
  throw new RangeError(message);
}
function aexists(instance, checkFinished = true) {
  if (checkFinished !== true && checkFinished !== false)
    throw new TypeError('"checkFinished" expected boolean, got type=' + typeof checkFinished);
  if (instance.destroyed)
    throw new Error("hash was destroyed");
  if (checkFinished && instance.finished)
    throw new Error("digest() was already called");
}
function aoutput(out, instance) {
  abytes2(out, void 0, "output");
  const min = instance.outputLen;
  if (!(out.length >= min)) {
    throw new RangeError('"output" expected length >= ' + min);
  }
}
function clean(...arrays) {
  for (let i = 0; i < arrays.length; i++) {
    arrays[i].fill(0);
  }
}
function createView(arr) {
  return new DataView(arr.buffer, arr.byteOffset, arr.byteLength);
}
var hasHexBuiltin2 = /* @__PURE__ */ (() => (
  // @ts-ignore
  typeof Uint8Array.from([]).toHex === "function" && typeof Uint8Array.fromHex === "function"
))();
var hexes = /* @__PURE__ */ Array.from({ length: 256 }, (_, i) => i.toString(16).padStart(2, "0"));
function bytesToHex(bytes2) {
  abytes2(bytes2);
  if (hasHexBuiltin2)
    return bytes2.toHex();
  const batch = [];
  let hex2 = "";
  for (const byte of bytes2) {
    batch.push(hexes[byte]);
    if (batch.length === 4096) {
      hex2 += batch.join("");
      batch.length = 0;
    }
  }
  return hex2 + batch.join("");
}
function asciiToBase16(ch) {
  return ch >= 48 && ch <= 57 ? ch - 48 : ch >= 65 && ch <= 70 ? ch - (65 - 10) : ch >= 97 && ch <= 102 ? ch - (97 - 10) : void 0;
}
function hexToBytes(hex2) {
  if (typeof hex2 !== "string")
    throw new TypeError("hex string expected, got " + typeof hex2);
  if (hasHexBuiltin2) {
    try {
      return Uint8Array.fromHex(hex2);
    } catch (error) {
      if (error instanceof SyntaxError)
        throw new RangeError(error.message);
      throw error;
    }
  }
  const hl = hex2.length;
  const al = hl / 2;
  if (hl % 2)
    throw new RangeError("hex string expected, got unpadded hex of length " + hl);
  const array = new Uint8Array(al);
  for (let ai = 0, hi = 0; ai < al; ai++, hi += 2) {
    const n1 = asciiToBase16(hex2.charCodeAt(hi));
    const n2 = asciiToBase16(hex2.charCodeAt(hi + 1));
    if (n1 === void 0 || n2 === void 0) {
      const char = hex2[hi] + hex2[hi + 1];
      throw new RangeError('hex string expected, got non-hex character "' + char + '" at index ' + hi);
    }
    array[ai] = n1 * 16 + n2;
  }
  return array;
}
function concatBytes(...arrays) {
  let sum = 0;
  for (let i = 0; i < arrays.length; i++) {
    const a = arrays[i];
    abytes2(a);
    sum += a.length;
  }
  const res = new Uint8Array(sum);
  for (let i = 0, pad = 0; i < arrays.length; i++) {
    const a = arrays[i];
    res.set(a, pad);
    pad += a.length;
  }
  return res;
}
function _wrapShortHash(stateful, maxLen, direct, onlyDefaultOpts = false) {
  const U8_PROTOTYPE = Uint8Array.prototype;
  const GET_PROTOTYPE = Object.getPrototypeOf;
  const IS_VIEW = ArrayBuffer.isView;
  const HAS_OWN = Object.prototype.hasOwnProperty;
  const GET_TAG = Object.getOwnPropertyDescriptor(GET_PROTOTYPE(U8_PROTOTYPE), Symbol.toStringTag).get;
  const oneShot = (msg, opts) => (
    // These intrinsic checks cannot invoke input-controlled code: Proxies fail isView before
    // getPrototypeOf, while subclasses, Buffer, cross-realm views, and forged metadata stay on the
    // stateful path. Passing all checks guarantees a plain Uint8Array, so abytes(msg) is skipped.
    onlyDefaultOpts && opts !== void 0 || !IS_VIEW(msg) || GET_PROTOTYPE(msg) !== U8_PROTOTYPE || GET_TAG.call(msg) !== "Uint8Array" || HAS_OWN.call(msg, "length") || HAS_OWN.call(msg, "buffer") || HAS_OWN.call(msg, "byteOffset") || HAS_OWN.call(msg, "byteLength") || msg.length > maxLen ? stateful(msg, opts) : direct(msg, msg.length)
  );
  return Object.freeze(Object.assign(oneShot, stateful));
}
function _initHasher(hashC, hashCons, info) {
  const tmp = hashCons(void 0);
  hashC.outputLen = tmp.outputLen;
  hashC.blockLen = tmp.blockLen;
  hashC.canXOF = tmp.canXOF;
  hashC.create = (opts) => hashCons(opts);
  if (info)
    Object.assign(hashC, info);
  return Object.freeze(hashC);
}
function _createHasher(hashCons, info) {
  const hashC = (msg, opts) => {
    const h = hashCons(opts);
    try {
      return h.update(msg).digest();
    } catch (error) {
      h.destroy();
      throw error;
    }
  };
  return _initHasher(hashC, hashCons, info);
}
function randomBytes(bytesLength = 32) {
  anumber2(bytesLength, "bytesLength");
  const cr = typeof globalThis === "object" ? globalThis.crypto : null;
  if (typeof cr?.getRandomValues !== "function")
    throw new Error("crypto.getRandomValues must be defined");
  if (bytesLength > 65536)
    throw new RangeError(`"bytesLength" expected <= 65536, got ${bytesLength}`);
  return cr.getRandomValues(new Uint8Array(bytesLength));
}
var oidNist = (suffix) => ({
  // Current NIST hashAlgs suffixes used here fit in one DER subidentifier octet.
  // Larger suffix values would need base-128 OID encoding and a different length byte.
  oid: Uint8Array.from([6, 9, 96, 134, 72, 1, 101, 3, 4, 2, suffix])
});

// node_modules/@noble/hashes/_md.js
var HashMD = class {
  blockLen;
  outputLen;
  canXOF = false;
  padOffset;
  isLE;
  // For partial updates less than block size
  buffer;
  view;
  finished = false;
  length = 0;
  pos = 0;
  destroyed = false;
  constructor(blockLen, outputLen, padOffset, isLE) {
    anumber2(blockLen, "blockLen");
    anumber2(outputLen, "outputLen");
    anumber2(padOffset, "padOffset");
    abool(isLE, "isLE");
    this.blockLen = blockLen;
    this.outputLen = outputLen;
    this.padOffset = padOffset;
    this.isLE = isLE;
    this.buffer = new Uint8Array(blockLen);
    this.view = createView(this.buffer);
  }
  update(data) {
    aexists(this);
    abytes2(data);
    const { view, buffer, blockLen } = this;
    const len = data.length;
    let processed = false;
    for (let pos = 0; pos < len; ) {
      const take = Math.min(blockLen - this.pos, len - pos);
      if (take === blockLen) {
        if (len - pos < 2 * blockLen && data.byteLength - pos >= blockLen) {
          buffer.set(len === blockLen ? data : data.subarray(pos, pos + blockLen));
          this.process(view, 0);
          buffer.fill(0);
          pos += blockLen;
          processed = true;
          continue;
        }
        const dataView = createView(data);
        for (; blockLen <= len - pos; pos += blockLen)
          this.process(dataView, pos);
        processed = true;
        continue;
      }
      buffer.set(pos === 0 && take === len ? data : data.subarray(pos, pos + take), this.pos);
      this.pos += take;
      pos += take;
      if (this.pos === blockLen) {
        this.process(view, 0);
        this.pos = 0;
        processed = true;
      }
    }
    this.length += data.length;
    if (processed)
      this.roundClean();
    return this;
  }
  digestInto(out) {
    aexists(this);
    aoutput(out, this);
    this.finished = true;
    const { buffer, view, blockLen, isLE } = this;
    let { pos } = this;
    buffer[pos++] = 128;
    buffer.fill(0, pos);
    if (this.padOffset > blockLen - pos) {
      this.process(view, 0);
      buffer.fill(0);
    }
    setU64FromNum(view, blockLen - 8, this.length * 8, isLE);
    this.process(view, 0);
    this.roundClean();
    const len = this.outputLen;
    const outLen = len / 4;
    const state = this.get();
    if (len % 4 || outLen > state.length)
      throw new Error("invalid outputLen");
    for (let i = 0, p = 0; i < outLen; i++, p += 4) {
      const w = state[i];
      if (isLE) {
        out[p] = w;
        out[p + 1] = w >>> 8;
        out[p + 2] = w >>> 16;
        out[p + 3] = w >>> 24;
      } else {
        out[p] = w >>> 24;
        out[p + 1] = w >>> 16;
        out[p + 2] = w >>> 8;
        out[p + 3] = w;
      }
    }
  }
  digest() {
    const { buffer, outputLen } = this;
    this.digestInto(buffer);
    const res = buffer.slice(0, outputLen);
    this.destroy();
    return res;
  }
  _cloneIntoMeta(to) {
    const { buffer, length, finished, destroyed, pos } = this;
    to.destroyed = destroyed;
    to.finished = finished;
    to.length = length;
    to.pos = pos;
    if (pos)
      to.buffer.set(buffer);
    return to;
  }
  clone() {
    return this._cloneInto();
  }
};
function _primeRoots(out, fn, check) {
  let h = 0;
  for (let p = 2, i = 0; i < out.length; p++) {
    let d = 2;
    while (p % d)
      d++;
    if (d === p) {
      const w = fn(p) % 1 * 2 ** 32 | 0;
      out[i++] = w;
      h = (h << 5) - h + w | 0;
    }
  }
  if (h !== check)
    throw new Error("invalid SHA2 constants");
  return out;
}
var SHA256_IV = /* @__PURE__ */ _primeRoots(
  /* @__PURE__ */ new Uint32Array(8),
  Math.sqrt,
  -1516613119
);
var SHA512_IV = /* @__PURE__ */ Uint32Array.from([
  1779033703,
  4089235720,
  3144134277,
  2227873595,
  1013904242,
  4271175723,
  2773480762,
  1595750129,
  1359893119,
  2917565137,
  2600822924,
  725511199,
  528734635,
  4215389547,
  1541459225,
  327033209
]);

// node_modules/@noble/hashes/sha2.js
var SHA256_K = /* @__PURE__ */ _primeRoots(
  /* @__PURE__ */ new Int32Array(64),
  Math.cbrt,
  -366505483
);
var SHA256_W = /* @__PURE__ */ new Int32Array(/* @__PURE__ */ new ArrayBuffer(64));
var sha256OneShotBusy = false;
function setBig32(out, pos, word) {
  out[pos] = word >>> 24;
  out[pos + 1] = word >>> 16;
  out[pos + 2] = word >>> 8;
  out[pos + 3] = word;
}
var SHA256_S = /* @__PURE__ */ new Int32Array(8);
function sha256Compress(S, W) {
  let A = S[0], B = S[1], C = S[2], D = S[3], E = S[4], F = S[5], G = S[6], H = S[7];
  let T1 = 0, T2 = 0;
  for (let i = 0; i < 64; i += 2) {
    const j = i & 15;
    let w0 = W[j];
    if (i >= 16) {
      const W15 = W[j + 1 & 15], W2 = W[j + 14 & 15];
      w0 = (w0 + ((W15 >>> 7 | W15 << 25) ^ (W15 >>> 18 | W15 << 14) ^ W15 >>> 3) | 0) + (W[j + 9 & 15] + ((W2 >>> 17 | W2 << 15) ^ (W2 >>> 19 | W2 << 13) ^ W2 >>> 10) | 0) | 0;
      W[j] = w0;
    }
    T1 = ((H + SHA256_K[i] | 0) + w0 | 0) + (G ^ E & (F ^ G)) | 0;
    T1 = T1 + ((E >>> 6 | E << 26) ^ (E >>> 11 | E << 21) ^ (E >>> 25 | E << 7)) | 0;
    T2 = ((A >>> 2 | A << 30) ^ (A >>> 13 | A << 19) ^ (A >>> 22 | A << 10)) + (A & B ^ C & (A ^ B)) | 0;
    H = G;
    G = F;
    F = E;
    E = D + T1 | 0;
    D = C;
    C = B;
    B = A;
    A = T1 + T2 | 0;
    const j1 = i + 1 & 15;
    let w1 = W[j1];
    if (i >= 16) {
      const W15 = W[j1 + 1 & 15], W2 = W[j1 + 14 & 15];
      w1 = (w1 + ((W15 >>> 7 | W15 << 25) ^ (W15 >>> 18 | W15 << 14) ^ W15 >>> 3) | 0) + (W[j1 + 9 & 15] + ((W2 >>> 17 | W2 << 15) ^ (W2 >>> 19 | W2 << 13) ^ W2 >>> 10) | 0) | 0;
      W[j1] = w1;
    }
    T1 = ((H + SHA256_K[i + 1] | 0) + w1 | 0) + (G ^ E & (F ^ G)) | 0;
    T1 = T1 + ((E >>> 6 | E << 26) ^ (E >>> 11 | E << 21) ^ (E >>> 25 | E << 7)) | 0;
    T2 = ((A >>> 2 | A << 30) ^ (A >>> 13 | A << 19) ^ (A >>> 22 | A << 10)) + (A & B ^ C & (A ^ B)) | 0;
    H = G;
    G = F;
    F = E;
    E = D + T1 | 0;
    D = C;
    C = B;
    B = A;
    A = T1 + T2 | 0;
  }
  S[0] = A + S[0] | 0;
  S[1] = B + S[1] | 0;
  S[2] = C + S[2] | 0;
  S[3] = D + S[3] | 0;
  S[4] = E + S[4] | 0;
  S[5] = F + S[5] | 0;
  S[6] = G + S[6] | 0;
  S[7] = H + S[7] | 0;
}
function sha256OneShotCore(input, len, IV, outputLen, W, S) {
  S.set(IV);
  for (let start = 0; ; start += 64) {
    const blockLen = Math.min(64, Math.max(0, len - start));
    let pos = 0;
    for (; pos + 4 <= blockLen; pos += 4) {
      const offset = start + pos;
      W[pos >>> 2] = input[offset] << 24 | input[offset + 1] << 16 | input[offset + 2] << 8 | input[offset + 3];
    }
    for (let i = pos >>> 2; i < 16; i++)
      W[i] = 0;
    let word = 0;
    let shift = 24;
    for (; pos < blockLen; pos++, shift -= 8)
      word |= input[start + pos] << shift;
    if (len >= start && blockLen < 64)
      W[pos >>> 2] = word | 128 << shift;
    const last = len - start < 56;
    if (last)
      W[15] = len * 8;
    sha256Compress(S, W);
    if (last)
      break;
  }
  const out = new Uint8Array(outputLen);
  for (let pos = 0; pos < outputLen; pos += 4)
    setBig32(out, pos, S[pos >>> 2]);
  return out;
}
function sha256HashOneShot(input, len, IV, outputLen) {
  const shared = !sha256OneShotBusy;
  const W = shared ? SHA256_W : new Int32Array(16);
  const S = shared ? SHA256_S : new Int32Array(8);
  if (shared)
    sha256OneShotBusy = true;
  try {
    return sha256OneShotCore(input, len, IV, outputLen, W, S);
  } finally {
    for (let i = 0; i < 16; i++)
      W[i] = 0;
    for (let i = 0; i < 8; i++)
      S[i] = 0;
    if (shared)
      sha256OneShotBusy = false;
  }
}
function sha256Wrap(stateful, IV) {
  const outputLen = stateful.outputLen;
  return _wrapShortHash(stateful, 119, (input, len) => sha256HashOneShot(input, len, IV, outputLen));
}
var SHA2_32B = class extends HashMD {
  // Chaining value in one Int32Array(8), updated in place by the shared sha256Compress().
  S;
  constructor(outputLen, IV) {
    super(64, outputLen, 8, false);
    const S = new Int32Array(8);
    S.set(IV);
    this.S = S;
  }
  get() {
    return this.S;
  }
  _cloneInto(to) {
    (to ||= new this.constructor()).S.set(this.S);
    return this._cloneIntoMeta(to);
  }
  process(view, offset) {
    for (let i = 0; i < 16; i++, offset += 4)
      SHA256_W[i] = view.getInt32(offset, false);
    sha256Compress(this.S, SHA256_W);
  }
  roundClean() {
    for (let i = 0; i < 16; i++)
      SHA256_W[i] = 0;
  }
  destroy() {
    this.destroyed = true;
    this.buffer.fill(0);
    for (let i = 0; i < 8; i++)
      this.S[i] = 0;
  }
};
var _SHA256 = class extends SHA2_32B {
  constructor() {
    super(32, SHA256_IV);
  }
};
var SHA512_K = /* @__PURE__ */ (() => {
  const K = new Uint32Array(160);
  const big = BigInt;
  const _2n4 = big(2);
  const _3n2 = big(3);
  const _2_32n = big(2 ** 32);
  for (let p = 2, i = 0; i < 160; p++) {
    let d = 2;
    while (p % d)
      d++;
    if (d < p)
      continue;
    const n = big(p) << big(192);
    let y = big(Math.ceil(Math.cbrt(p) * 2 ** 40)) << big(24);
    let x;
    do {
      x = y;
      y = (_2n4 * x + n / (x * x)) / _3n2;
    } while (y < x);
    K[i++] = Number(x / _2_32n);
    K[i++] = Number(x % _2_32n);
  }
  return K;
})();
var SHA512_W_H = /* @__PURE__ */ new Uint32Array(16);
var SHA512_W_L = /* @__PURE__ */ new Uint32Array(16);
var SHA512_S = /* @__PURE__ */ new Int32Array(16);
var sha512OneShotBusy = false;
function sha512Compress(S, Wh, Wl) {
  let Ah = S[0] | 0;
  let Al = S[1] | 0;
  let Bh = S[2] | 0;
  let Bl = S[3] | 0;
  let Ch = S[4] | 0;
  let Cl = S[5] | 0;
  let Dh = S[6] | 0;
  let Dl = S[7] | 0;
  let Eh = S[8] | 0;
  let El = S[9] | 0;
  let Fh = S[10] | 0;
  let Fl = S[11] | 0;
  let Gh = S[12] | 0;
  let Gl = S[13] | 0;
  let Hh = S[14] | 0;
  let Hl = S[15] | 0;
  for (let i = 0; i < 80; i++) {
    const j = i & 15;
    if (i >= 16) {
      const xh = Wh[j + 1 & 15];
      const xl = Wl[j + 1 & 15];
      const yh = Wh[j + 14 & 15];
      const yl = Wl[j + 14 & 15];
      const s0h = xh >>> 1 ^ xl << 31 ^ xh >>> 8 ^ xl << 24 ^ xh >>> 7;
      const s0l = xh << 31 ^ xl >>> 1 ^ xh << 24 ^ xl >>> 8 ^ xh << 25 ^ xl >>> 7;
      const s1h = yh >>> 19 ^ yl << 13 ^ yh << 3 ^ yl >>> 29 ^ yh >>> 6;
      const s1l = yh << 13 ^ yl >>> 19 ^ yh >>> 29 ^ yl << 3 ^ yh << 26 ^ yl >>> 6;
      const lo = Wl[j + 9 & 15] + Wl[j] + (s0l >>> 0) + (s1l >>> 0);
      Wh[j] = Wh[j + 9 & 15] + Wh[j] + s0h + s1h + (lo / 2 ** 32 | 0);
      Wl[j] = lo;
    }
    const S1h = Eh >>> 14 ^ El << 18 ^ Eh >>> 18 ^ El << 14 ^ Eh << 23 ^ El >>> 9;
    const S1l = Eh << 18 ^ El >>> 14 ^ Eh << 14 ^ El >>> 18 ^ Eh >>> 9 ^ El << 23;
    const t1l = (Hl >>> 0) + SHA512_K[2 * i + 1] + Wl[j] + ((Gl ^ El & (Fl ^ Gl)) >>> 0) + (S1l >>> 0);
    const T1h = Hh + SHA512_K[2 * i] + Wh[j] + (Gh ^ Eh & (Fh ^ Gh)) + S1h;
    const S0h = Ah >>> 28 ^ Al << 4 ^ Ah << 30 ^ Al >>> 2 ^ Ah << 25 ^ Al >>> 7;
    const S0l = Ah << 4 ^ Al >>> 28 ^ Ah >>> 2 ^ Al << 30 ^ Ah >>> 7 ^ Al << 25;
    const MAJh = Ah & Bh ^ Ch & (Ah ^ Bh);
    const MAJl = Al & Bl ^ Cl & (Al ^ Bl);
    Hh = Gh;
    Hl = Gl;
    Gh = Fh;
    Gl = Fl;
    Fh = Eh;
    Fl = El;
    const el = (Dl >>> 0) + t1l;
    Eh = Dh + T1h + (el / 2 ** 32 | 0) | 0;
    El = el | 0;
    Dh = Ch;
    Dl = Cl;
    Ch = Bh;
    Cl = Bl;
    Bh = Ah;
    Bl = Al;
    const al = t1l + (S0l >>> 0) + (MAJl >>> 0);
    Ah = T1h + S0h + MAJh + (al / 2 ** 32 | 0) | 0;
    Al = al | 0;
  }
  let l = (S[1] >>> 0) + (Al >>> 0);
  S[0] += Ah + (l / 2 ** 32 | 0);
  S[1] = l;
  l = (S[3] >>> 0) + (Bl >>> 0);
  S[2] += Bh + (l / 2 ** 32 | 0);
  S[3] = l;
  l = (S[5] >>> 0) + (Cl >>> 0);
  S[4] += Ch + (l / 2 ** 32 | 0);
  S[5] = l;
  l = (S[7] >>> 0) + (Dl >>> 0);
  S[6] += Dh + (l / 2 ** 32 | 0);
  S[7] = l;
  l = (S[9] >>> 0) + (El >>> 0);
  S[8] += Eh + (l / 2 ** 32 | 0);
  S[9] = l;
  l = (S[11] >>> 0) + (Fl >>> 0);
  S[10] += Fh + (l / 2 ** 32 | 0);
  S[11] = l;
  l = (S[13] >>> 0) + (Gl >>> 0);
  S[12] += Gh + (l / 2 ** 32 | 0);
  S[13] = l;
  l = (S[15] >>> 0) + (Hl >>> 0);
  S[14] += Hh + (l / 2 ** 32 | 0);
  S[15] = l;
}
function sha512PaddedWord(input, len, pos) {
  if (pos + 4 <= len)
    return input[pos] << 24 | input[pos + 1] << 16 | input[pos + 2] << 8 | input[pos + 3];
  let word = 0;
  for (let k = 0; k < 4 && pos + k <= len; k++)
    word |= (pos + k < len ? input[pos + k] : 128) << 24 - 8 * k;
  return word;
}
function sha512OneShotCore(input, len, IV, outputLen, S, Wh, Wl) {
  S.set(IV);
  const end = len < 112 ? 128 : 256;
  for (let block = 0; block < end; block += 128) {
    for (let i = 0; i < 16; i++) {
      Wh[i] = sha512PaddedWord(input, len, block + i * 8);
      Wl[i] = sha512PaddedWord(input, len, block + i * 8 + 4);
    }
    if (block + 128 === end)
      Wl[15] = len * 8;
    sha512Compress(S, Wh, Wl);
  }
  const out = new Uint8Array(outputLen);
  for (let pos = 0; pos < outputLen; pos += 4)
    setBig32(out, pos, S[pos >>> 2]);
  return out;
}
function sha512HashOneShot(input, len, IV, outputLen) {
  const shared = !sha512OneShotBusy;
  const S = shared ? SHA512_S : new Int32Array(16);
  const Wh = shared ? SHA512_W_H : new Uint32Array(16);
  const Wl = shared ? SHA512_W_L : new Uint32Array(16);
  if (shared)
    sha512OneShotBusy = true;
  try {
    return sha512OneShotCore(input, len, IV, outputLen, S, Wh, Wl);
  } finally {
    clean(S, Wh, Wl);
    if (shared)
      sha512OneShotBusy = false;
  }
}
function sha512Wrap(stateful, IV) {
  const outputLen = stateful.outputLen;
  return _wrapShortHash(stateful, 239, (input, len) => sha512HashOneShot(input, len, IV, outputLen));
}
var SHA2_64B = class extends HashMD {
  // Chaining value as sixteen high/low u32 halves: Ah, Al, Bh, Bl, ..., Hh, Hl. The shared
  // compressor updates it in place, so `process()` copies no state in or out. Int32Array matches
  // the compressor's other callers (one element type at every call site).
  S;
  constructor(outputLen, IV) {
    super(128, outputLen, 16, false);
    this.S = new Int32Array(IV);
  }
  get() {
    return this.S;
  }
  _cloneInto(to) {
    (to ||= new this.constructor()).S.set(this.S);
    return this._cloneIntoMeta(to);
  }
  process(view, offset) {
    for (let i = 0; i < 16; i++, offset += 8) {
      SHA512_W_H[i] = view.getUint32(offset);
      SHA512_W_L[i] = view.getUint32(offset + 4);
    }
    sha512Compress(this.S, SHA512_W_H, SHA512_W_L);
  }
  roundClean() {
    clean(SHA512_W_H, SHA512_W_L);
  }
  destroy() {
    this.destroyed = true;
    clean(this.buffer, this.S);
  }
};
var _SHA512 = class extends SHA2_64B {
  constructor() {
    super(64, SHA512_IV);
  }
};
var sha256 = /* @__PURE__ */ sha256Wrap(
  /* @__PURE__ */ _createHasher(() => new _SHA256(), /* @__PURE__ */ oidNist(1)),
  SHA256_IV
);
var sha512 = /* @__PURE__ */ sha512Wrap(
  /* @__PURE__ */ _createHasher(() => new _SHA512(), /* @__PURE__ */ oidNist(3)),
  SHA512_IV
);

// node_modules/@noble/curves/utils.js
function aarray(item, title, inner = () => {
}) {
  if (!Array.isArray(item))
    throw new TypeError(`"${title}" expected array, got type=${typeof item}`);
  for (let i = 0; i < item.length; i++)
    inner(item[i], `${title}[${i}]`);
  return item;
}
var abytes3 = (value, length, title) => abytes2(value, length, title);
var anumber3 = anumber2;
function aobject(value, title = "object") {
  if (value === null || typeof value !== "object" || Array.isArray(value) || ArrayBuffer.isView(value) || Object.prototype.toString.call(value) !== "[object Object]")
    throw new TypeError(title === "object" ? "expected valid options object" : `"${title}" expected object, got type=${typeof value}`);
  return value;
}
var hasOwn = (o, k) => Object.prototype.hasOwnProperty.call(o, k);
function _getOwnOption(options, key) {
  const o = options;
  if (hasOwn(o, key))
    return options[key];
  if (!(key in o))
    return void 0;
  for (let p = Object.getPrototypeOf(o); p !== null; p = Object.getPrototypeOf(p)) {
    if (!hasOwn(p, key))
      continue;
    if (p === Object.prototype)
      return void 0;
    throw new TypeError(`param "${String(key)}" is invalid: expected own property`);
  }
  return void 0;
}
function afunction(value, title) {
  if (typeof value !== "function")
    throw new TypeError(`"${title}" is invalid: expected function, got ${typeof value}`);
  return value;
}
var bytesToHex2 = bytesToHex;
var concatBytes2 = (...arrays) => concatBytes(...arrays);
var hexToBytes2 = (hex2) => hexToBytes(hex2);
var isBytes3 = isBytes2;
var randomBytes2 = (bytesLength) => randomBytes(bytesLength);
var _0n = /* @__PURE__ */ BigInt(0);
var _1n = /* @__PURE__ */ BigInt(1);
var atitle2 = (title) => title ? `"${title}" ` : "";
function abool2(value, title = "") {
  if (typeof value !== "boolean")
    throw new TypeError(atitle2(title) + "expected boolean, got type=" + typeof value);
  return value;
}
function abignumber(n) {
  if (typeof n === "bigint") {
    if (!isPosBig(n))
      throw new RangeError("positive bigint expected, got " + n);
  } else
    anumber3(n);
  return n;
}
function asafenumber(value, title = "") {
  if (typeof value !== "number") {
    const prefix = title && `"${title}" `;
    throw new TypeError(prefix + "expected number, got type=" + typeof value);
  }
  if (!Number.isSafeInteger(value)) {
    const prefix = title && `"${title}" `;
    throw new RangeError(prefix + "expected safe integer, got " + value);
  }
}
function hexToNumber(hex2) {
  if (typeof hex2 !== "string")
    throw new TypeError("hex string expected, got " + typeof hex2);
  return hex2 === "" ? _0n : BigInt("0x" + hex2);
}
function bytesToNumberBE(bytes2) {
  return hexToNumber(bytesToHex(bytes2));
}
function bytesToNumberLE(bytes2) {
  return hexToNumber(bytesToHex(copyBytes(abytes2(bytes2)).reverse()));
}
function numberToBytesBE(n, len) {
  anumber2(len);
  if (len === 0)
    throw new Error("zero output length is invalid");
  n = abignumber(n);
  const expectedLen = len * 2;
  const hex2 = n.toString(16);
  if (hex2.length > expectedLen)
    throw new RangeError("number is too large");
  return hexToBytes(hex2.padStart(expectedLen, "0"));
}
function numberToBytesLE(n, len) {
  return numberToBytesBE(n, len).reverse();
}
function copyBytes(bytes2) {
  return Uint8Array.from(abytes3(bytes2));
}
function isPosBig(n) {
  return typeof n === "bigint" && _0n <= n;
}
function inRange(n, min, max) {
  return isPosBig(n) && isPosBig(min) && isPosBig(max) && min <= n && n < max;
}
function aInRange(title, n, min, max) {
  if (!inRange(n, min, max))
    throw new RangeError("expected valid " + title + ": " + min + " <= n < " + max + ", got " + n);
}
function bitLen(n) {
  if (n < _0n)
    throw new Error("expected non-negative bigint, got " + n);
  return n === _0n ? 0 : n.toString(2).length;
}
var bitMask = (n) => {
  anumber3(n, "n");
  return (_1n << BigInt(n)) - _1n;
};
function validateObject(object, fields3 = {}, optFields = {}, title = "object") {
  aobject(object, title);
  aobject(fields3, "fields");
  aobject(optFields, "optFields");
  function checkField(fieldName, expectedType, isOpt) {
    const label = title === "object" ? `param "${String(fieldName)}"` : `"${title}.${String(fieldName)}"`;
    let val;
    if (!isOpt && expectedType === "function") {
      val = object[fieldName];
    } else {
      try {
        val = _getOwnOption(object, fieldName);
      } catch {
        throw new TypeError(`${label} is invalid: expected own property`);
      }
    }
    if (isOpt && val === void 0)
      return;
    const current = typeof val;
    if (current !== expectedType || val === null)
      throw new TypeError(`${label} is invalid: expected ${expectedType}, got ${current}`);
  }
  const iter = (f, isOpt) => Object.entries(f).forEach(([k, v]) => checkField(k, v, isOpt));
  iter(fields3, false);
  iter(optFields, true);
}

// node_modules/@noble/curves/abstract/modular.js
var _0n2 = /* @__PURE__ */ BigInt(0);
var _1n2 = /* @__PURE__ */ BigInt(1);
var _2n = /* @__PURE__ */ BigInt(2);
var _3n = /* @__PURE__ */ BigInt(3);
var _4n = /* @__PURE__ */ BigInt(4);
var _5n = /* @__PURE__ */ BigInt(5);
var _7n = /* @__PURE__ */ BigInt(7);
var _8n = /* @__PURE__ */ BigInt(8);
var _9n = /* @__PURE__ */ BigInt(9);
var _15n = /* @__PURE__ */ BigInt(15);
var _16n = /* @__PURE__ */ BigInt(16);
var POW_WINDOWED_MIN = /* @__PURE__ */ BigInt("0x10000000000000000");
function mod(a, b) {
  if (b <= _0n2)
    throw new Error("mod: expected positive modulus, got " + b);
  const result = a % b;
  return result >= _0n2 ? result : b + result;
}
function pow(num, power, modulo) {
  if (modulo <= _1n2)
    throw new Error("pow: expected modulus > 1, got " + modulo);
  if (typeof power !== "bigint")
    throw new TypeError("invalid exponent: expected bigint, got " + typeof power);
  if (power < _0n2)
    throw new Error("invalid exponent, negatives unsupported");
  if (power === _0n2)
    return _1n2;
  if (power === _1n2)
    return num;
  let d = num % modulo;
  if (d < _0n2)
    d += modulo;
  if (power < POW_WINDOWED_MIN) {
    let p2 = _1n2;
    while (power > _0n2) {
      if (power & _1n2)
        p2 = p2 * d % modulo;
      d = d * d % modulo;
      power >>= _1n2;
    }
    return p2;
  }
  const digits = [];
  while (power > _0n2) {
    digits.push(Number(power & _15n));
    power >>= _4n;
  }
  const table = new Array(16);
  table[0] = _1n2;
  table[1] = d;
  for (let i = 2; i < 16; i++)
    table[i] = table[i - 1] * d % modulo;
  let p = table[digits[digits.length - 1]];
  for (let w = digits.length - 2; w >= 0; w--) {
    p = p * p % modulo;
    p = p * p % modulo;
    p = p * p % modulo;
    p = p * p % modulo;
    const digit = digits[w];
    if (digit !== 0)
      p = p * table[digit] % modulo;
  }
  return p;
}
function pow2(x, power, modulo) {
  if (modulo <= _1n2)
    throw new Error("pow2: expected modulus > 1, got " + modulo);
  if (power < _0n2)
    throw new Error("pow2: expected non-negative exponent, got " + power);
  let res = x;
  while (power-- > _0n2) {
    res *= res;
    res %= modulo;
  }
  return res;
}
function invert(number, modulo) {
  if (number === _0n2)
    throw new Error("invert: expected non-zero number");
  if (modulo <= _1n2)
    throw new Error("invert: expected modulus > 1, got " + modulo);
  let a = mod(number, modulo);
  let b = modulo;
  let x = _0n2, u = _1n2;
  while (a !== _0n2) {
    const q = b / a;
    const r = b - a * q;
    const m = x - u * q;
    b = a, a = r, x = u, u = m;
  }
  const gcd = b;
  if (gcd !== _1n2)
    throw new Error("invert: does not exist");
  return mod(x, modulo);
}
function assertIsSquare(Fp2, root, n) {
  const F = Fp2;
  if (!F.eql(F.sqr(root), n))
    throw new Error("Cannot find square root");
}
function aoddModulus(order, fnName) {
  if ((order & _1n2) === _0n2)
    throw new Error(fnName + ": expected odd modulus, got " + order);
}
function sqrt3mod4(Fp2, n) {
  const F = Fp2;
  const p1div4 = (F.ORDER + _1n2) / _4n;
  const root = F.pow(n, p1div4);
  assertIsSquare(F, root, n);
  return root;
}
function sqrt5mod8(Fp2, n) {
  const F = Fp2;
  const p5div8 = (F.ORDER - _5n) / _8n;
  const n2 = F.mul(n, _2n);
  const v = F.pow(n2, p5div8);
  const nv = F.mul(n, v);
  const i = F.mul(F.mul(nv, _2n), v);
  const root = F.mul(nv, F.sub(i, F.ONE));
  assertIsSquare(F, root, n);
  return root;
}
function sqrt9mod16(P) {
  const Fp_ = Field(P);
  const tn = tonelliShanks(P);
  const c1 = tn(Fp_, Fp_.neg(Fp_.ONE));
  const c2 = tn(Fp_, c1);
  const c3 = tn(Fp_, Fp_.neg(c1));
  const c4 = (P + _7n) / _16n;
  return ((Fp2, n) => {
    const F = Fp2;
    let tv1 = F.pow(n, c4);
    let tv2 = F.mul(tv1, c1);
    const tv3 = F.mul(tv1, c2);
    const tv4 = F.mul(tv1, c3);
    const e1 = F.eql(F.sqr(tv2), n);
    const e2 = F.eql(F.sqr(tv3), n);
    tv1 = F.cmov(tv1, tv2, e1);
    tv2 = F.cmov(tv4, tv3, e2);
    const e3 = F.eql(F.sqr(tv2), n);
    const root = F.cmov(tv1, tv2, e3);
    assertIsSquare(F, root, n);
    return root;
  });
}
function tonelliShanks(P) {
  if (P < _3n)
    throw new Error("sqrt is not defined for small field");
  aoddModulus(P, "tonelliShanks");
  let Q = P - _1n2;
  let S = 0;
  while (Q % _2n === _0n2) {
    Q /= _2n;
    S++;
  }
  let Z = _2n;
  const _Fp = Field(P);
  while (FpLegendre(_Fp, Z) === 1) {
    if (Z++ > 1e3)
      throw new Error("Cannot find square root: probably non-prime P");
  }
  if (S === 1)
    return sqrt3mod4;
  let cc = _Fp.pow(Z, Q);
  const Q1div2 = (Q + _1n2) / _2n;
  return function tonelliSlow(Fp2, n) {
    const F = Fp2;
    if (F.is0(n))
      return n;
    if (FpLegendre(F, n) !== 1)
      throw new Error("Cannot find square root");
    let M = S;
    let c = F.mul(F.ONE, cc);
    let t = F.pow(n, Q);
    let R = F.pow(n, Q1div2);
    while (!F.eql(t, F.ONE)) {
      if (F.is0(t))
        throw new Error("Cannot find square root: probably non-prime P");
      let i = 1;
      let t_tmp = F.sqr(t);
      while (!F.eql(t_tmp, F.ONE)) {
        i++;
        t_tmp = F.sqr(t_tmp);
        if (i === M)
          throw new Error("Cannot find square root");
      }
      const exponent = _1n2 << BigInt(M - i - 1);
      const b = F.pow(c, exponent);
      M = i;
      c = F.sqr(b);
      t = F.mul(t, c);
      R = F.mul(R, b);
    }
    return R;
  };
}
function FpSqrt(P) {
  aoddModulus(P, "Fp.sqrt");
  if (P % _4n === _3n)
    return sqrt3mod4;
  if (P % _8n === _5n)
    return sqrt5mod8;
  if (P % _16n === _9n)
    return sqrt9mod16(P);
  return tonelliShanks(P);
}
var isNegativeLE = (num, modulo) => (mod(num, modulo) & _1n2) === _1n2;
var FIELD_FIELDS = [
  "create",
  "isValid",
  "is0",
  "neg",
  "inv",
  "sqrt",
  "sqr",
  "eql",
  "add",
  "sub",
  "mul",
  "pow",
  "div",
  "addN",
  "subN",
  "mulN",
  "sqrN"
];
function validateField(field) {
  aobject(field, "field");
  if (typeof field.ORDER !== "bigint")
    throw new TypeError('param "ORDER" is invalid: expected bigint, got ' + typeof field.ORDER);
  asafenumber(field.BYTES, "BYTES");
  asafenumber(field.BITS, "BITS");
  for (const name of FIELD_FIELDS)
    afunction(field[name], "field." + name);
  if (field.BYTES < 1 || field.BITS < 1)
    throw new Error("invalid field: expected BYTES/BITS > 0");
  if (field.ORDER <= _1n2)
    throw new Error("invalid field: expected ORDER > 1, got " + field.ORDER);
  return field;
}
function FpInvertBatch(Fp2, nums, passZero = false) {
  validateField(Fp2);
  aarray(nums, "nums");
  abool2(passZero, "passZero");
  const F = Fp2;
  const inverted = new Array(nums.length).fill(passZero ? F.ZERO : void 0);
  const multipliedAcc = nums.reduce((acc, num, i) => {
    if (F.is0(num))
      return acc;
    inverted[i] = acc;
    return F.mul(acc, num);
  }, F.ONE);
  const invertedAcc = F.inv(multipliedAcc);
  nums.reduceRight((acc, num, i) => {
    if (F.is0(num))
      return acc;
    inverted[i] = F.mul(acc, inverted[i]);
    return F.mul(acc, num);
  }, invertedAcc);
  return inverted;
}
function FpLegendre(Fp2, n) {
  validateField(Fp2);
  const F = Fp2;
  aoddModulus(F.ORDER, "FpLegendre");
  const p1mod2 = (F.ORDER - _1n2) / _2n;
  const powered = F.pow(n, p1mod2);
  const yes = F.eql(powered, F.ONE);
  const zero = F.eql(powered, F.ZERO);
  const no = F.eql(powered, F.neg(F.ONE));
  if (!yes && !zero && !no)
    throw new Error("invalid Legendre symbol result");
  return yes ? 1 : zero ? 0 : -1;
}
function nLength(n, nBitLength) {
  if (nBitLength !== void 0)
    anumber3(nBitLength);
  if (n <= _0n2)
    throw new Error("invalid n length: expected positive n, got " + n);
  if (nBitLength !== void 0 && nBitLength < 1)
    throw new Error("invalid n length: expected positive bit length, got " + nBitLength);
  const bits = bitLen(n);
  if (nBitLength !== void 0 && nBitLength < bits)
    throw new Error(`invalid n length: expected nBitLength (${nBitLength}) >= bitLen(n) (${bits})`);
  const _nBitLength = nBitLength !== void 0 ? nBitLength : bits;
  const nByteLength = Math.ceil(_nBitLength / 8);
  return { nBitLength: _nBitLength, nByteLength };
}
var FIELD_SQRT = /* @__PURE__ */ new WeakMap();
var _Field = class {
  ORDER;
  BITS;
  BYTES;
  isLE;
  ZERO = _0n2;
  ONE = _1n2;
  _lengths;
  _mod;
  constructor(ORDER, opts = {}) {
    if (ORDER <= _1n2)
      throw new Error("invalid field: expected ORDER > 1, got " + ORDER);
    let _nbitLength = void 0;
    this.isLE = false;
    validateObject(opts, {}, {
      BITS: "number",
      sqrt: "function",
      isLE: "boolean",
      allowedLengths: "object",
      modFromBytes: "boolean"
    });
    const BITS = _getOwnOption(opts, "BITS");
    const sqrt = _getOwnOption(opts, "sqrt");
    const isLE = _getOwnOption(opts, "isLE");
    const allowedLengths = _getOwnOption(opts, "allowedLengths");
    const modFromBytes = _getOwnOption(opts, "modFromBytes");
    if (typeof BITS === "number")
      _nbitLength = BITS;
    if (typeof sqrt === "function")
      Object.defineProperty(this, "sqrt", { value: sqrt, enumerable: true });
    if (typeof isLE === "boolean")
      this.isLE = isLE;
    if (allowedLengths)
      this._lengths = Object.freeze(allowedLengths.slice());
    if (typeof modFromBytes === "boolean")
      this._mod = modFromBytes;
    const { nBitLength, nByteLength } = nLength(ORDER, _nbitLength);
    if (nByteLength > 2048)
      throw new Error("invalid field: expected ORDER of <= 2048 bytes");
    this.ORDER = ORDER;
    this.BITS = nBitLength;
    this.BYTES = nByteLength;
    Object.freeze(this);
  }
  create(num) {
    return mod(num, this.ORDER);
  }
  isValid(num) {
    if (typeof num !== "bigint")
      throw new TypeError("invalid field element: expected bigint, got " + typeof num);
    return _0n2 <= num && num < this.ORDER;
  }
  is0(num) {
    return num === _0n2;
  }
  // is valid and invertible
  isValidNot0(num) {
    return !this.is0(num) && this.isValid(num);
  }
  isOdd(num) {
    return (num & _1n2) === _1n2;
  }
  neg(num) {
    return mod(-num, this.ORDER);
  }
  eql(lhs, rhs) {
    return lhs === rhs;
  }
  sqr(num) {
    return mod(num * num, this.ORDER);
  }
  add(lhs, rhs) {
    return mod(lhs + rhs, this.ORDER);
  }
  sub(lhs, rhs) {
    return mod(lhs - rhs, this.ORDER);
  }
  mul(lhs, rhs) {
    return mod(lhs * rhs, this.ORDER);
  }
  pow(num, power) {
    return pow(num, power, this.ORDER);
  }
  div(lhs, rhs) {
    return mod(lhs * invert(rhs, this.ORDER), this.ORDER);
  }
  // Same as above, but doesn't normalize
  sqrN(num) {
    return num * num;
  }
  addN(lhs, rhs) {
    return lhs + rhs;
  }
  subN(lhs, rhs) {
    return lhs - rhs;
  }
  mulN(lhs, rhs) {
    return lhs * rhs;
  }
  inv(num) {
    return invert(num, this.ORDER);
  }
  sqrt(num) {
    let sqrt = FIELD_SQRT.get(this);
    if (!sqrt)
      FIELD_SQRT.set(this, sqrt = FpSqrt(this.ORDER));
    return sqrt(this, num);
  }
  toBytes(num) {
    return this.isLE ? numberToBytesLE(num, this.BYTES) : numberToBytesBE(num, this.BYTES);
  }
  fromBytes(bytes2, skipValidation = false) {
    abytes3(bytes2);
    abool2(skipValidation, "skipValidation");
    const { _lengths: allowedLengths, BYTES: BYTES2, isLE, ORDER, _mod: modFromBytes } = this;
    if (allowedLengths) {
      if (bytes2.length < 1 || !allowedLengths.includes(bytes2.length) || bytes2.length > BYTES2) {
        throw new Error("Field.fromBytes: expected " + allowedLengths + " bytes, got " + bytes2.length);
      }
      const padded = new Uint8Array(BYTES2);
      padded.set(bytes2, isLE ? 0 : padded.length - bytes2.length);
      bytes2 = padded;
    }
    if (bytes2.length !== BYTES2)
      throw new Error("Field.fromBytes: expected " + BYTES2 + " bytes, got " + bytes2.length);
    let scalar = isLE ? bytesToNumberLE(bytes2) : bytesToNumberBE(bytes2);
    if (modFromBytes)
      scalar = mod(scalar, ORDER);
    if (!skipValidation) {
      if (!this.isValid(scalar))
        throw new Error("invalid field element: outside of range 0..ORDER");
    }
    return scalar;
  }
  // TODO: we don't need it here, move out to separate fn
  invertBatch(lst) {
    return FpInvertBatch(this, lst, true);
  }
  // We can't move this out because Fp6, Fp12 implement it
  // and it's unclear what to return in there.
  cmov(a, b, condition) {
    abool2(condition, "condition");
    return condition ? b : a;
  }
};
function Field(ORDER, opts = {}) {
  Object.freeze(_Field.prototype);
  return new _Field(ORDER, opts);
}

// node_modules/@noble/curves/abstract/curve.js
var _0n3 = /* @__PURE__ */ BigInt(0);
var _1n3 = /* @__PURE__ */ BigInt(1);
var _4n2 = /* @__PURE__ */ BigInt(4);
var BLIND_BYTES = 16;
var BLIND_BITS = 128;
var FW_WINDOW = 5;
var TABLE_BYTES_MAX = /* @__PURE__ */ (() => 2 ** 31)();
function validatePointCons(Point) {
  const pc = Point;
  if (typeof pc !== "function")
    throw new TypeError('"Point" expected constructor, got type=' + typeof Point);
  afunction(pc.fromAffine, "Point.fromAffine");
  afunction(pc.fromBytes, "Point.fromBytes");
  afunction(pc.fromHex, "Point.fromHex");
  aobject(pc.BASE, "Point.BASE");
  aobject(pc.ZERO, "Point.ZERO");
  validateField(pc.Fp);
  validateField(pc.Fn);
}
function normalizeZ(c, points) {
  validatePointCons(c);
  validateMSMPoints(points, c);
  const invertedZs = FpInvertBatch(c.Fp, points.map((p) => p.Z));
  return points.map((p, i) => c.fromAffine(p.toAffine(invertedZs[i])));
}
function validateW(W, bits, min = 1) {
  anumber3(W, "windowSize");
  if (W < min || W > bits)
    throw new RangeError("invalid window size, expected [" + min + ".." + bits + "], got W=" + W);
}
function validateTableBytes(numPoints, fpBytes) {
  const bytes2 = numPoints * (4 * fpBytes + 128);
  if (bytes2 > TABLE_BYTES_MAX)
    throw new RangeError("invalid window size: table would need ~" + Math.ceil(bytes2 / 2 ** 20) + " MiB, max " + TABLE_BYTES_MAX / 2 ** 20 + " MiB");
}
function probeRandomBytes(randomBytes3, length) {
  if (randomBytes3 === void 0)
    return void 0;
  afunction(randomBytes3, "randomBytes");
  try {
    const probe = randomBytes3(length);
    if (!isBytes3(probe) || probe.length !== length)
      return void 0;
  } catch {
    return void 0;
  }
  return randomBytes3;
}
function validateMSMPoints(points, c) {
  aarray(points, "points");
  points.forEach((p, i) => {
    if (!(p instanceof c))
      throw new Error("invalid point at index " + i);
  });
}
function validateMSMScalars(scalars, field, maxScalar) {
  if (!Array.isArray(scalars))
    throw new Error("array of scalars expected");
  scalars.forEach((s, i) => {
    const ok = maxScalar === void 0 ? field.isValid(s) : isPosBig(s) && s < maxScalar;
    if (!ok)
      throw new Error("invalid scalar at index " + i);
  });
}
var pointWindowSizes = /* @__PURE__ */ new WeakMap();
function getWindowSize(P) {
  return pointWindowSizes.get(P) || 1;
}
function oddMultiples(p, size) {
  const dbl = p.double();
  const t = [p];
  for (let j = 1; j < size; j++)
    t.push(t[j - 1].add(dbl));
  return t;
}
function wnafDigits(n, W) {
  const size = 2 ** W;
  const half2 = size / 2;
  const mask = BigInt(size - 1);
  const d = [];
  while (n > _0n3) {
    let w = 0;
    if (n & _1n3) {
      w = Number(n & mask);
      if (w >= half2)
        w -= size;
      n -= BigInt(w);
    }
    d.push(w);
    n >>= _1n3;
  }
  return d;
}
function signedWindowDigits(n, W, windows) {
  const size = 2 ** W;
  const half2 = size / 2;
  const mask = BigInt(size - 1);
  const shiftBy = BigInt(W);
  const d = [];
  for (let w = 0; w < windows; w++) {
    let v = Number(n & mask);
    n >>= shiftBy;
    if (v > half2) {
      v -= size;
      n += _1n3;
    }
    d.push(v);
  }
  if (n !== _0n3)
    throw new Error("invalid wnaf");
  return d;
}
function wnafWalk(zero, tables, digits) {
  let max = 0;
  for (const d of digits)
    max = Math.max(max, d.length);
  let acc = zero;
  for (let bit = max - 1; bit >= 0; bit--) {
    if (bit !== max - 1)
      acc = acc.double();
    for (let i = 0; i < digits.length; i++) {
      const w = digits[i][bit];
      if (w) {
        const item = tables[i][Math.abs(w) - 1 >> 1];
        acc = acc.add(w < 0 ? item.negate() : item);
      }
    }
  }
  return acc;
}
var ScalarMultiplier = class {
  Point;
  BASE;
  ZERO;
  randomBytes;
  wnafPrecomputes = /* @__PURE__ */ new WeakMap();
  baseCanBeBlinded;
  bits;
  // Parametrized with a given Point class (not individual point)
  constructor(Point, randomBytes3) {
    validatePointCons(Point);
    this.randomBytes = probeRandomBytes(randomBytes3, BLIND_BYTES);
    this.Point = Point;
    this.BASE = Point.BASE;
    this.ZERO = Point.ZERO;
    this.bits = Point.Fn.BITS;
  }
  /**
   * Creates a signed fixed-window wNAF precomputation table: for every window w, the
   * multiples `[1..2^(W−1)]⋅2^(w⋅W)⋅P`, flattened. All doublings are baked into the table,
   * so cached multiplication is additions-only. `windows = ceil(bits/W) + 1`: the extra
   * window absorbs the final carry of signed-digit recoding.
   * For a 256-bit curve and W=6, the table is 44⋅32 = 1408 points.
   * @param point - Point instance
   * @param W - window size
   * @param bits - scalar bitlength the table must cover
   */
  buildWnafTable(point, W, bits) {
    const windows = Math.ceil(bits / W) + 1;
    const half2 = 2 ** (W - 1);
    const comp = [];
    let base = point;
    for (let w = 0; w < windows; w++) {
      let acc = base;
      for (let i = 0; i < half2; i++) {
        comp.push(acc);
        acc = acc.add(base);
      }
      base = comp[comp.length - 1].double();
    }
    return { W, bits, windows, comp };
  }
  /**
   * Implements ec multiplication using precomputed signed fixed-window wNAF tables.
   * Constant-time: fixed window count with one table addition per window — zero digits feed
   * the fake accumulator — and no doublings; the lookup scans the whole window slice.
   * Scalar bounds are validated by the public entry points ({@link ScalarMultiplier.mulCT},
   * {@link ScalarMultiplier.mulCTBlinded}, {@link ScalarMultiplier.mulUnsafe});
   * signedWindowDigits throws if `n` exceeds the table.
   * @returns real and fake (for const-time) points
   */
  wnafCachedCT(precomputes, n) {
    const { W, windows, comp } = precomputes;
    const half2 = 2 ** (W - 1);
    const digits = signedWindowDigits(n, W, windows);
    let p = this.ZERO;
    let f = this.BASE;
    for (let w = 0; w < windows; w++) {
      const digit = digits[w];
      const start = w * half2;
      const idx = Math.abs(digit) - 1;
      let sel = comp[start];
      for (let i = 1; i < half2; i++)
        sel = i === idx ? comp[start + i] : sel;
      const neg = sel.negate();
      if (digit === 0)
        f = f.add(comp[start]);
      else
        p = p.add(digit < 0 ? neg : sel);
    }
    return { p, f };
  }
  // Cache key is point identity plus (W, bits); at most two entries exist per point (public-width
  // `Fn.BITS` and blinded `Fn.BITS + BLIND_BITS`). Callers must not reuse the same point with
  // incompatible `transform(...)` layouts and expect a separate cache entry.
  getWnafPrecomputes(W, point, bits, transform) {
    let entries = this.wnafPrecomputes.get(point);
    let comp = entries?.find((entry) => entry.W === W && entry.bits === bits);
    if (!comp) {
      comp = this.buildWnafTable(point, W, bits);
      if (typeof transform === "function")
        comp = { ...comp, comp: transform(comp.comp) };
      if (!entries) {
        entries = [];
        this.wnafPrecomputes.set(point, entries);
      }
      entries.push(comp);
    }
    return comp;
  }
  assertPoint(point) {
    if (!(point instanceof this.Point))
      throw new TypeError('"point" expected Point instance, got type=' + typeof point);
  }
  // Shared prologue of the constant-time entry points. Rejects scalar 0: in key/signature-style
  // callers a zero scalar means broken upstream plumbing, and concrete Points already reject it.
  // Uses inRange instead of Fn.isValidNot0: validateField() only certifies the arithmetic subset.
  validateMulInput(point, scalar) {
    this.assertPoint(point);
    if (!inRange(scalar, _1n3, this.Point.Fn.ORDER))
      throw new Error("invalid scalar");
  }
  // Constant-time dispatch shared by mulCT / mulCTBlinded. Un-precomputed points (W===1, e.g.
  // ECDH peer keys) skip building a throwaway cached table in favor of a small fixed-window
  // multiply. `n` must be < 2^bits.
  runCT(point, n, bits, transform) {
    const W = getWindowSize(point);
    if (W === 1)
      return this.fixedWindowCT(point, n, bits);
    return this.wnafCachedCT(this.getWnafPrecomputes(W, point, bits, transform), n);
  }
  mulCT(point, scalar, transform) {
    this.validateMulInput(point, scalar);
    return this.runCT(point, scalar, this.bits, transform);
  }
  mulCTBlinded(point, scalar, transform) {
    this.validateMulInput(point, scalar);
    if (this.randomBytes === void 0)
      throw new Error("randomBytes is required for scalar blinding");
    const bits = this.Point.Fn.BITS + BLIND_BITS;
    const blind = this.randomBytes(BLIND_BYTES);
    if (!isBytes3(blind) || blind.length !== BLIND_BYTES)
      throw new Error("randomBytes returned invalid byte array");
    blind[0] = blind[0] & 63 | 128;
    const n = scalar + bytesToNumberBE(blind) * this.Point.Fn.ORDER;
    return this.runCT(point, n, bits, transform);
  }
  /**
   * Constant-time multiplication `n*point` for an un-precomputed point, via a small fixed window.
   * A cached wNAF table only pays off when reused; a flat 2^FW_WINDOW table (`size-1` adds) is
   * far cheaper to build for a single use. The point-operation sequence is independent of `n`:
   * build the table, then per window exactly FW_WINDOW doublings, a data-oblivious scan over
   * every table entry, and one addition (adds the identity when the window digit is 0 — never
   * skipped).
   *
   * `n` must be `< 2^bits`. Assumes complete addition (adding the identity costs the same as any
   * add), which holds for the Weierstrass/Edwards point types used here. The table is left in
   * projective form (no normalizeZ): normalizing this small a table costs more than the
   * mixed-add savings it would buy for a single multiply.
   * @returns real point `p`; `f` duplicates it only to match {@link wnafCachedCT}'s return shape
   * (this path needs no fake accumulator — its op-count is already scalar-independent).
   */
  fixedWindowCT(point, n, bits) {
    const W = FW_WINDOW;
    const size = 1 << W;
    const mask = bitMask(W);
    const table = new Array(size);
    table[0] = this.ZERO;
    for (let i = 1; i < size; i++)
      table[i] = table[i - 1].add(point);
    const windows = Math.ceil(bits / W);
    let acc = this.ZERO;
    for (let window = windows - 1; window >= 0; window--) {
      if (window !== windows - 1)
        for (let d = 0; d < W; d++)
          acc = acc.double();
      const digit = Number(n >> BigInt(window * W) & mask);
      let sel = table[0];
      for (let i = 1; i < size; i++)
        sel = i === digit ? table[i] : sel;
      acc = acc.add(sel);
    }
    return { p: acc, f: acc };
  }
  shouldBlind(point, cofactor) {
    if (this.randomBytes === void 0)
      return false;
    if (cofactor === _1n3)
      return true;
    if (point !== this.BASE)
      return false;
    if (this.baseCanBeBlinded === void 0)
      this.baseCanBeBlinded = this.mulUnsafe(this.BASE, this.Point.Fn.ORDER).is0();
    return this.baseCanBeBlinded;
  }
  mulSecret(point, scalar, cofactor, transform) {
    return this.shouldBlind(point, cofactor) ? this.mulCTBlinded(point, scalar, transform) : this.mulCT(point, scalar, transform);
  }
  mulUnsafe(point, scalar, transform) {
    this.assertPoint(point);
    if (!isPosBig(scalar))
      throw new Error("invalid scalar");
    const W = getWindowSize(point);
    if (W === 1 || scalar >= this.Point.Fn.ORDER)
      return mulAddUnsafe(this.Point, [point], [scalar], true);
    const precomputes = this.getWnafPrecomputes(W, point, this.bits, transform);
    return this.wnafCachedCT(precomputes, scalar).p;
  }
  // Remembers the window size used for precomputed wNAF multiplication of the given point
  // and drops any previously built tables. Usually only the base point is precomputed.
  // W=1 resets the point to the un-precomputed (table-less) paths.
  // W is additionally capped so tables stay under ~2 GiB ({@link TABLE_BYTES_MAX}).
  setWindowSize(point, W) {
    this.assertPoint(point);
    validateW(W, this.bits);
    const windows = Math.ceil((this.bits + BLIND_BITS) / W) + 1;
    validateTableBytes(windows * 2 ** (W - 1), this.Point.Fp.BYTES);
    pointWindowSizes.set(point, W);
    this.wnafPrecomputes.delete(point);
  }
  // True when a window size is set: tables themselves are built lazily on first multiply.
  hasWindowSize(point) {
    return getWindowSize(point) !== 1;
  }
};
function mulAddUnsafe(c, points, scalars, allowOversized = false) {
  validatePointCons(c);
  validateMSMPoints(points, c);
  abool2(allowOversized, "allowOversized");
  validateMSMScalars(scalars, c.Fn, allowOversized ? c.Fn.ORDER ** _4n2 : void 0);
  if (points.length !== scalars.length)
    throw new Error("arrays of points and scalars must have equal length");
  const tables = points.map((p) => oddMultiples(p, 4));
  const digits = scalars.map((n) => wnafDigits(n, 4));
  return wnafWalk(c.ZERO, tables, digits);
}
function createField(order, field, isLE) {
  if (field) {
    if (field.ORDER !== order)
      throw new Error("Field.ORDER must match order: Fp == p, Fn == n");
    validateField(field);
    return field;
  } else {
    return Field(order, { isLE });
  }
}
function createCurveFields(type, CURVE, curveOpts = {}, FpFnLE) {
  if (type !== "weierstrass" && type !== "edwards")
    throw new Error('expected curve type "weierstrass" or "edwards"');
  if (FpFnLE === void 0)
    FpFnLE = type === "edwards";
  if (!CURVE || typeof CURVE !== "object")
    throw new Error(`expected valid ${type} CURVE object`);
  validateObject(curveOpts);
  const _b = type === "weierstrass" ? "b" : "d";
  const own = {};
  for (const p of ["p", "n", "h", "Gx", "Gy", "a", _b]) {
    const val = _getOwnOption(CURVE, p);
    if (val !== void 0)
      own[p] = val;
  }
  for (const p of ["p", "n", "h"]) {
    const val = own[p];
    if (!(isPosBig(val) && val !== _0n3))
      throw new Error(`CURVE.${p} must be positive bigint`);
  }
  const Fp2 = createField(own.p, _getOwnOption(curveOpts, "Fp"), FpFnLE);
  const Fn = createField(own.n, _getOwnOption(curveOpts, "Fn"), FpFnLE);
  for (const p of ["Gx", "Gy", "a", _b]) {
    if (!Fp2.isValid(own[p]))
      throw new Error(`CURVE.${p} must be valid field element of CURVE.Fp`);
  }
  CURVE = Object.freeze({ ...CURVE, ...own });
  return { CURVE, Fp: Fp2, Fn };
}
function createKeygen(randomSecretKey, getPublicKey) {
  return function keygen(seed) {
    const secretKey = randomSecretKey(seed);
    return { secretKey, publicKey: getPublicKey(secretKey) };
  };
}

// node_modules/@noble/curves/abstract/edwards.js
var _0n4 = /* @__PURE__ */ BigInt(0);
var _1n4 = /* @__PURE__ */ BigInt(1);
var _2n2 = /* @__PURE__ */ BigInt(2);
var _4n3 = /* @__PURE__ */ BigInt(4);
var _8n2 = /* @__PURE__ */ BigInt(8);
function isEdValidXY(Fp2, CURVE, x, y) {
  const x2 = Fp2.sqr(x);
  const y2 = Fp2.sqr(y);
  const left = Fp2.add(Fp2.mul(CURVE.a, x2), y2);
  const right = Fp2.add(Fp2.ONE, Fp2.mul(CURVE.d, Fp2.mul(x2, y2)));
  return Fp2.eql(left, right);
}
function edwards(params, extraOpts = {}) {
  validateObject(extraOpts, {}, { FpFnLE: "boolean" }, "extraOpts");
  const opts = extraOpts;
  const validated = createCurveFields("edwards", params, opts, _getOwnOption(opts, "FpFnLE"));
  const { Fp: Fp2, Fn } = validated;
  let CURVE = validated.CURVE;
  const { h: cofactor } = CURVE;
  if (FpLegendre(Fp2, CURVE.a) !== 1)
    throw new Error("edwards: CURVE.a must be a square in Fp for complete addition formulas");
  if (FpLegendre(Fp2, CURVE.d) !== -1)
    throw new Error("edwards: CURVE.d must be a non-square in Fp for complete addition formulas");
  validateObject(opts, {}, { uvRatio: "function", randomBytes: "function" });
  const randomBytes3 = _getOwnOption(opts, "randomBytes") ?? randomBytes2;
  const uvRatioOpt = _getOwnOption(opts, "uvRatio");
  const MASK = _2n2 << BigInt(Fp2.BYTES * 8) - _1n4;
  if (!Fp2.isLE)
    throw new RangeError("edwards: Fp must be little-endian");
  if (Fp2.ORDER >= MASK >> _1n4)
    throw new RangeError("edwards: Fp needs a spare top bit for the sign of x, use wider Fp");
  function isOdd(n) {
    if (!Fp2.isOdd)
      throw new Error("Field does not have .isOdd()");
    return Fp2.isOdd(n);
  }
  const uvRatio2 = uvRatioOpt === void 0 ? (u, v) => {
    try {
      return { isValid: true, value: Fp2.sqrt(Fp2.div(u, v)) };
    } catch (e) {
      return { isValid: false, value: _0n4 };
    }
  } : uvRatioOpt;
  if (!isEdValidXY(Fp2, CURVE, CURVE.Gx, CURVE.Gy))
    throw new Error("bad curve params: generator point");
  const mulA = Fp2.eql(CURVE.a, Fp2.neg(Fp2.ONE)) ? (x) => Fp2.neg(x) : Fp2.eql(CURVE.a, Fp2.ONE) ? (x) => x : (x) => Fp2.mul(CURVE.a, x);
  function acoord(title, n, banZero = false) {
    const min = banZero ? _1n4 : _0n4;
    aInRange("coordinate " + title, n, min, Fp2.ORDER);
    return n;
  }
  function aedpoint(other) {
    if (!(other instanceof Point))
      throw new Error("EdwardsPoint expected");
  }
  class Point {
    static BASE = new Point(CURVE.Gx, CURVE.Gy, Fp2.ONE, Fp2.mul(CURVE.Gx, CURVE.Gy));
    static ZERO = new Point(Fp2.ZERO, Fp2.ONE, Fp2.ONE, Fp2.ZERO);
    static Fp = Fp2;
    static Fn = Fn;
    X;
    Y;
    Z;
    T;
    constructor(X, Y, Z, T) {
      this.X = acoord("x", X);
      this.Y = acoord("y", Y);
      this.Z = acoord("z", Z, true);
      this.T = acoord("t", T);
      Object.freeze(this);
    }
    static CURVE() {
      return CURVE;
    }
    /**
     * Create one extended Edwards point from affine coordinates.
     * Does NOT validate that the point is on-curve or torsion-free.
     * Use `.assertValidity()` on adversarial inputs.
     */
    static fromAffine(p) {
      if (p instanceof Point)
        throw new Error("extended point not allowed");
      const { x, y } = p || {};
      acoord("x", x);
      acoord("y", y);
      return new Point(x, y, Fp2.ONE, Fp2.mul(x, y));
    }
    // Uses algo from RFC8032 5.1.3.
    static fromBytes(bytes2, zip215 = false) {
      const len = Fp2.BYTES;
      const { a, d } = CURVE;
      bytes2 = copyBytes(abytes3(bytes2, len, "point"));
      abool2(zip215, "zip215");
      const normed = copyBytes(bytes2);
      const lastByte = bytes2[len - 1];
      normed[len - 1] = lastByte & ~128;
      const y = bytesToNumberLE(normed);
      const max = zip215 ? MASK : Fp2.ORDER;
      aInRange("point.y", y, _0n4, max);
      const y2 = Fp2.sqr(y);
      const u = Fp2.sub(y2, Fp2.ONE);
      const v = Fp2.sub(Fp2.mulN(d, y2), a);
      let { isValid, value: x } = uvRatio2(u, v);
      if (!isValid)
        throw new RangeError("bad point: invalid y coordinate");
      const isXOdd = isOdd(x);
      const isLastByteOdd = (lastByte & 128) !== 0;
      if (!zip215 && Fp2.is0(x) && isLastByteOdd)
        throw new RangeError("bad point: x=0 and x_0=1");
      if (isLastByteOdd !== isXOdd)
        x = Fp2.neg(x);
      return Point.fromAffine({ x, y: zip215 ? Fp2.create(y) : y });
    }
    static fromHex(hex2, zip215 = false) {
      return Point.fromBytes(hexToBytes2(hex2), zip215);
    }
    get x() {
      return this.toAffine().x;
    }
    get y() {
      return this.toAffine().y;
    }
    precompute(windowSize = 6, isLazy = true) {
      abool2(isLazy, "isLazy");
      wnaf.setWindowSize(this, windowSize);
      if (!isLazy)
        this.multiply(_2n2);
      return this;
    }
    // Useful in fromAffine() - not for fromBytes(), which always created valid points.
    assertValidity() {
      const p = this;
      const { a, d } = CURVE;
      if (p.is0())
        throw new RangeError("bad point: ZERO");
      const { X, Y, Z, T } = p;
      const X2 = Fp2.sqr(X);
      const Y2 = Fp2.sqr(Y);
      const Z2 = Fp2.sqr(Z);
      const Z4 = Fp2.sqr(Z2);
      const aX2 = Fp2.mul(X2, a);
      const left = Fp2.mul(Fp2.add(aX2, Y2), Z2);
      const right = Fp2.add(Z4, Fp2.mul(d, Fp2.mul(X2, Y2)));
      if (!Fp2.eql(left, right))
        throw new RangeError("bad point: equation left != right (1)");
      const XY = Fp2.mul(X, Y);
      const ZT = Fp2.mul(Z, T);
      if (!Fp2.eql(XY, ZT))
        throw new RangeError("bad point: equation left != right (2)");
    }
    // Compare one point to another.
    equals(other) {
      aedpoint(other);
      const { X: X1, Y: Y1, Z: Z1 } = this;
      const { X: X2, Y: Y2, Z: Z2 } = other;
      const X1Z2 = Fp2.mul(X1, Z2);
      const X2Z1 = Fp2.mul(X2, Z1);
      const Y1Z2 = Fp2.mul(Y1, Z2);
      const Y2Z1 = Fp2.mul(Y2, Z1);
      return Fp2.eql(X1Z2, X2Z1) && Fp2.eql(Y1Z2, Y2Z1);
    }
    is0() {
      return this.equals(Point.ZERO);
    }
    negate() {
      return new Point(Fp2.neg(this.X), this.Y, this.Z, Fp2.neg(this.T));
    }
    // Fast algo for doubling Extended Point.
    // https://hyperelliptic.org/EFD/g1p/auto-twisted-extended.html#doubling-dbl-2008-hwcd
    // Cost: 4M + 4S + 1*a + 6add + 1*2.
    double() {
      const { X: X1, Y: Y1, Z: Z1 } = this;
      const A = Fp2.sqr(X1);
      const B = Fp2.sqr(Y1);
      const C = Fp2.mul(Fp2.sqr(Z1), _2n2);
      const D = mulA(A);
      const x1y1 = Fp2.addN(X1, Y1);
      const E = Fp2.sub(Fp2.subN(Fp2.sqr(x1y1), A), B);
      const G = Fp2.addN(D, B);
      const F = Fp2.subN(G, C);
      const H = Fp2.subN(D, B);
      const X3 = Fp2.mul(E, F);
      const Y3 = Fp2.mul(G, H);
      const T3 = Fp2.mul(E, H);
      const Z3 = Fp2.mul(F, G);
      return new Point(X3, Y3, Z3, T3);
    }
    // Fast algo for adding 2 Extended Points.
    // https://hyperelliptic.org/EFD/g1p/auto-twisted-extended.html#addition-add-2008-hwcd
    // Cost: 9M + 1*a + 1*d + 7add.
    add(other) {
      aedpoint(other);
      const { d } = CURVE;
      const { X: X1, Y: Y1, Z: Z1, T: T1 } = this;
      const { X: X2, Y: Y2, Z: Z2, T: T2 } = other;
      const A = Fp2.mul(X1, X2);
      const B = Fp2.mul(Y1, Y2);
      const C = Fp2.mul(Fp2.mulN(T1, d), T2);
      const D = Fp2.mul(Z1, Z2);
      const E = Fp2.sub(Fp2.subN(Fp2.mulN(Fp2.addN(X1, Y1), Fp2.addN(X2, Y2)), A), B);
      const F = Fp2.subN(D, C);
      const G = Fp2.addN(D, C);
      const H = Fp2.sub(B, mulA(A));
      const X3 = Fp2.mul(E, F);
      const Y3 = Fp2.mul(G, H);
      const T3 = Fp2.mul(E, H);
      const Z3 = Fp2.mul(F, G);
      return new Point(X3, Y3, Z3, T3);
    }
    subtract(other) {
      aedpoint(other);
      return this.add(other.negate());
    }
    // Constant-time multiplication.
    multiply(scalar) {
      if (!Fn.isValidNot0(scalar))
        throw new RangeError("invalid scalar: expected 1 <= sc < curve.n");
      const { p, f } = wnaf.mulSecret(this, scalar, cofactor, normalize2);
      return normalize2([p, f])[0];
    }
    // Non-constant-time multiplication. Uses double-and-add algorithm.
    // It's faster, but should only be used when you don't care about
    // an exposed private key e.g. sig verification.
    // Keeps the same subgroup-scalar contract: 0 is allowed for public-scalar callers, but
    // n and larger values are rejected instead of being reduced mod n to the identity point.
    multiplyUnsafe(scalar) {
      if (!Fn.isValid(scalar))
        throw new RangeError("invalid scalar: expected 0 <= sc < curve.n");
      if (scalar === _0n4)
        return Point.ZERO;
      if (this.is0() || scalar === _1n4)
        return this;
      return wnaf.mulUnsafe(this, scalar, normalize2);
    }
    // Checks if point is of small order.
    // If you add something to small order point, you will have "dirty"
    // point with torsion component.
    // Clears cofactor and checks if the result is 0.
    isSmallOrder() {
      return this.clearCofactor().is0();
    }
    // Multiplies point by curve order and checks if the result is 0.
    // Returns `false` is the point is dirty.
    isTorsionFree() {
      return wnaf.mulUnsafe(this, CURVE.n).is0();
    }
    // Converts Extended point to default (x, y) coordinates.
    // Can accept precomputed Z^-1 - for example, from invertBatch.
    toAffine(invertedZ) {
      const p = this;
      let iz = invertedZ;
      if (iz != null && typeof iz !== "bigint")
        throw new TypeError('"invertedZ" expected bigint, got type=' + typeof iz);
      const { X, Y, Z } = p;
      const is0 = p.is0();
      if (iz == null)
        iz = is0 ? Fp2.create(_8n2) : Fp2.inv(Z);
      const x = Fp2.mul(X, iz);
      const y = Fp2.mul(Y, iz);
      const zz = Fp2.mul(Z, iz);
      if (is0)
        return { x: Fp2.ZERO, y: Fp2.ONE };
      if (!Fp2.eql(zz, Fp2.ONE))
        throw new Error("invZ was invalid");
      return { x, y };
    }
    clearCofactor() {
      if (cofactor === _1n4)
        return this;
      if (cofactor === _2n2)
        return this.double();
      if (cofactor === _4n3)
        return this.double().double();
      if (cofactor === _8n2)
        return this.double().double().double();
      return this.multiplyUnsafe(cofactor);
    }
    toBytes() {
      const { x, y } = this.toAffine();
      const bytes2 = Fp2.toBytes(y);
      bytes2[bytes2.length - 1] |= isOdd(x) ? 128 : 0;
      return bytes2;
    }
    toHex() {
      return bytesToHex2(this.toBytes());
    }
    toString() {
      return `<Point ${this.is0() ? "ZERO" : this.toHex()}>`;
    }
  }
  const normalize2 = (points) => normalizeZ(Point, points);
  const wnaf = new ScalarMultiplier(Point, randomBytes3);
  if (wnaf.bits >= 6)
    Point.BASE.precompute(6);
  Object.freeze(Point.prototype);
  Object.freeze(Point);
  return Point;
}
function eddsa(Point, cHash, eddsaOpts = {}) {
  validatePointCons(Point);
  if (typeof cHash !== "function")
    throw new Error('"hash" function param is required');
  const hash2 = cHash;
  const opts = eddsaOpts;
  validateObject(opts, {}, {
    adjustScalarBytes: "function",
    randomBytes: "function",
    domain: "function",
    prehash: "function",
    zip215: "boolean",
    mapToCurve: "function",
    toMontgomery: "function",
    toMontgomerySecret: "function"
  });
  const prehash = _getOwnOption(opts, "prehash");
  const { BASE, Fp: Fp2, Fn } = Point;
  if (!Fn.isLE)
    throw new RangeError("eddsa: Fn must be little-endian");
  const outputLen = hash2.outputLen;
  const expectedLen = 2 * Fp2.BYTES;
  if (outputLen !== void 0) {
    asafenumber(outputLen, "hash.outputLen");
    if (outputLen !== expectedLen)
      throw new Error(`hash.outputLen must be ${expectedLen}, got ${outputLen}`);
  }
  const randomBytes3 = _getOwnOption(opts, "randomBytes") ?? randomBytes2;
  const toMontgomery2 = _getOwnOption(opts, "toMontgomery");
  const toMontgomerySecret2 = _getOwnOption(opts, "toMontgomerySecret");
  const adjustScalarBytesOpt = _getOwnOption(opts, "adjustScalarBytes");
  const adjustScalarBytes2 = adjustScalarBytesOpt === void 0 ? (bytes2) => bytes2 : adjustScalarBytesOpt;
  const domainOpt = _getOwnOption(opts, "domain");
  const domain = domainOpt === void 0 ? (data, ctx, phflag) => {
    abool2(phflag, "phflag");
    if (ctx.length || phflag)
      throw new Error("Contexts/pre-hash are not supported");
    return data;
  } : domainOpt;
  function modN_LE(hash3) {
    return Fn.create(bytesToNumberLE(hash3));
  }
  function getPrivateScalar(key) {
    const len = lengths.secretKey;
    abytes3(key, lengths.secretKey, "secretKey");
    const hashed = abytes3(hash2(key), 2 * len, "hashedSecretKey");
    const head = adjustScalarBytes2(hashed.slice(0, len));
    const prefix = hashed.slice(len, 2 * len);
    const scalar = modN_LE(head);
    return { head, prefix, scalar };
  }
  function getExtendedPublicKey(secretKey) {
    const { head, prefix, scalar } = getPrivateScalar(secretKey);
    const point = BASE.multiply(scalar);
    const pointBytes = point.toBytes();
    return { head, prefix, scalar, point, pointBytes };
  }
  function getPublicKey(secretKey) {
    return getExtendedPublicKey(secretKey).pointBytes;
  }
  function hashDomainToScalar(context = Uint8Array.of(), ...msgs) {
    const msg = concatBytes2(...msgs);
    return modN_LE(hash2(domain(msg, abytes3(context, void 0, "context"), !!prehash)));
  }
  function sign2(msg, secretKey, options = {}) {
    validateObject(options, {}, {}, "options");
    msg = copyBytes(abytes3(msg, void 0, "message"));
    let context = _getOwnOption(options, "context");
    if (context !== void 0)
      context = copyBytes(abytes3(context, void 0, "context"));
    if (prehash)
      msg = prehash(msg);
    const { prefix, scalar, pointBytes } = getExtendedPublicKey(secretKey);
    const r = hashDomainToScalar(context, prefix, msg);
    const R = BASE.multiply(r).toBytes();
    const k = hashDomainToScalar(context, R, pointBytes, msg);
    const s = Fn.create(r + k * scalar);
    if (!Fn.isValid(s))
      throw new Error("sign failed: invalid s");
    const rs = concatBytes2(R, Fn.toBytes(s));
    return abytes3(rs, lengths.signature, "result");
  }
  const verifyOpts = {
    zip215: _getOwnOption(opts, "zip215")
  };
  function verify(sig, msg, publicKey2, options = verifyOpts) {
    validateObject(options);
    const context = _getOwnOption(options, "context");
    const zip215Option = _getOwnOption(options, "zip215");
    const zip215 = zip215Option === void 0 ? !!verifyOpts.zip215 : zip215Option;
    const len = lengths.signature;
    sig = copyBytes(abytes3(sig, len, "signature"));
    msg = abytes3(msg, void 0, "message");
    publicKey2 = copyBytes(abytes3(publicKey2, lengths.publicKey, "publicKey"));
    if (zip215 !== void 0)
      abool2(zip215, "zip215");
    domain(Uint8Array.of(), context === void 0 ? Uint8Array.of() : abytes3(context, void 0, "context"), !!prehash);
    if (prehash)
      msg = prehash(msg);
    const mid = len / 2;
    const r = sig.subarray(0, mid);
    const s = bytesToNumberLE(sig.subarray(mid, len));
    let A, R, SB;
    try {
      A = Point.fromBytes(publicKey2, zip215);
      R = Point.fromBytes(r, zip215);
      SB = BASE.multiplyUnsafe(s);
    } catch (error) {
      return false;
    }
    if (!zip215 && A.isSmallOrder())
      return false;
    const k = hashDomainToScalar(context, r, publicKey2, msg);
    const RkA = R.add(A.multiplyUnsafe(k));
    return RkA.subtract(SB).clearCofactor().is0();
  }
  const _size = Fp2.BYTES;
  const lengths = {
    secretKey: _size,
    publicKey: _size,
    signature: 2 * _size,
    seed: _size
  };
  function randomSecretKey(seed) {
    seed = seed === void 0 ? randomBytes3(lengths.seed) : seed;
    return abytes3(seed, lengths.seed, "seed");
  }
  function isValidSecretKey(key) {
    return isBytes3(key) && key.length === lengths.secretKey;
  }
  function isValidPublicKey(key, zip215) {
    if (zip215 !== void 0)
      abool2(zip215, "zip215");
    try {
      return !!Point.fromBytes(key, zip215 === void 0 ? verifyOpts.zip215 : zip215);
    } catch (error) {
      return false;
    }
  }
  const utils = {
    getExtendedPublicKey,
    randomSecretKey,
    isValidSecretKey,
    isValidPublicKey,
    /** Converts an Edwards public key to a companion Montgomery public key. */
    toMontgomery(publicKey2) {
      if (toMontgomery2 === void 0)
        throw new Error("Montgomery conversion is not supported for this curve");
      return toMontgomery2(Point.fromBytes(publicKey2));
    },
    toMontgomerySecret(secretKey) {
      if (toMontgomerySecret2 === void 0)
        throw new Error("Montgomery conversion is not supported for this curve");
      return toMontgomerySecret2(secretKey);
    }
  };
  Object.freeze(lengths);
  Object.freeze(utils);
  return Object.freeze({
    keygen: createKeygen(randomSecretKey, getPublicKey),
    getPublicKey,
    sign: sign2,
    verify,
    utils,
    Point,
    lengths
  });
}

// node_modules/@noble/curves/ed25519.js
var _1n5 = /* @__PURE__ */ BigInt(1);
var _2n3 = /* @__PURE__ */ BigInt(2);
var _5n2 = /* @__PURE__ */ BigInt(5);
var _8n3 = /* @__PURE__ */ BigInt(8);
var ed25519_CURVE_p = /* @__PURE__ */ BigInt("0x7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffed");
var ed25519_CURVE = /* @__PURE__ */ (() => ({
  p: ed25519_CURVE_p,
  n: BigInt("0x1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed"),
  h: _8n3,
  a: BigInt("0x7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffec"),
  d: BigInt("0x52036cee2b6ffe738cc740797779e89800700a4d4141d8ab75eb4dca135978a3"),
  Gx: BigInt("0x216936d3cd6e53fec0a4e231fdd6dc5c692cc7609525a7b2c9562d608f25d51a"),
  Gy: BigInt("0x6666666666666666666666666666666666666666666666666666666666666658")
}))();
function ed25519_pow_2_252_3(x) {
  const _10n = BigInt(10), _20n = BigInt(20), _40n = BigInt(40), _80n = BigInt(80);
  const P = ed25519_CURVE_p;
  const x2 = x * x % P;
  const b2 = x2 * x % P;
  const b4 = pow2(b2, _2n3, P) * b2 % P;
  const b5 = pow2(b4, _1n5, P) * x % P;
  const b10 = pow2(b5, _5n2, P) * b5 % P;
  const b20 = pow2(b10, _10n, P) * b10 % P;
  const b40 = pow2(b20, _20n, P) * b20 % P;
  const b80 = pow2(b40, _40n, P) * b40 % P;
  const b160 = pow2(b80, _80n, P) * b80 % P;
  const b240 = pow2(b160, _80n, P) * b80 % P;
  const b250 = pow2(b240, _10n, P) * b10 % P;
  const pow_p_5_8 = pow2(b250, _2n3, P) * x % P;
  return { pow_p_5_8, b2 };
}
function adjustScalarBytes(bytes2) {
  bytes2[0] &= 248;
  bytes2[31] &= 127;
  bytes2[31] |= 64;
  return bytes2;
}
var ED25519_SQRT_M1 = /* @__PURE__ */ BigInt("19681161376707505956807079304988542015446066515923890162744021073123829784752");
function uvRatio(u, v) {
  const P = ed25519_CURVE_p;
  const v3 = mod(v * v * v, P);
  const v7 = mod(v3 * v3 * v, P);
  const pow3 = ed25519_pow_2_252_3(u * v7).pow_p_5_8;
  let x = mod(u * v3 * pow3, P);
  const vx2 = mod(v * x * x, P);
  const root1 = x;
  const root2 = mod(x * ED25519_SQRT_M1, P);
  const useRoot1 = vx2 === u;
  const useRoot2 = vx2 === mod(-u, P);
  const noRoot = vx2 === mod(-u * ED25519_SQRT_M1, P);
  if (useRoot1)
    x = root1;
  if (useRoot2 || noRoot)
    x = root2;
  if (isNegativeLE(x, P))
    x = mod(-x, P);
  return { isValid: useRoot1 || useRoot2, value: x };
}
var ed25519_Point = /* @__PURE__ */ edwards(ed25519_CURVE, { uvRatio });
var Fp = /* @__PURE__ */ (() => ed25519_Point.Fp)();
function toMontgomery(point) {
  const { y } = point;
  return Fp.toBytes(Fp.div(_1n5 + y, _1n5 - y));
}
function toMontgomerySecret(secretKey) {
  const size = ed25519_Point.Fp.BYTES;
  abytes2(secretKey, size);
  return adjustScalarBytes(sha512(secretKey.subarray(0, size))).slice(0, size);
}
function ed(opts) {
  return eddsa(ed25519_Point, sha512, Object.assign({ adjustScalarBytes, toMontgomery, toMontgomerySecret, zip215: true }, opts));
}
var ed25519 = /* @__PURE__ */ ed({});
var ED25519_TORSION_SUBGROUP = /* @__PURE__ */ Object.freeze([
  "0100000000000000000000000000000000000000000000000000000000000000",
  "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
  "0000000000000000000000000000000000000000000000000000000000000080",
  "26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05",
  "ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
  "26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc85",
  "0000000000000000000000000000000000000000000000000000000000000000",
  "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac03fa"
]);

// src/crypto/ed25519.ts
var BYTES = 32;
var REMEMBERED_SIGNATURES = 4096;
var REMEMBERED_KEYS = 4096;
var Y_MASK = 2n ** 255n - 1n;
var SMALL_ORDER_YS = ED25519_TORSION_SUBGROUP.map((point) => bytesToNumberLE(fromHex(point)) & Y_MASK);
var DOUBTFUL_SECOND_BYTES = [...SMALL_ORDER_YS, Y_MASK].map((y) => Number(y >> 8n & 0xffn));
var knownValid = /* @__PURE__ */ new Set();
var beingChecked = /* @__PURE__ */ new Map();
var loadedKeys = /* @__PURE__ */ new Map();
function signerFromSeed(seed) {
  wellFormed(seed.length === BYTES, `an Ed25519 seed has ${BYTES} bytes, not ${seed.length}`);
  const secret = Uint8Array.from(seed);
  const key = ed25519.getPublicKey(secret);
  const publicKey2 = toHex(key);
  const native = nodeCrypto?.createPrivateKey({
    format: "jwk",
    key: { ...jwkOf(key), d: base64urlnopad.encode(secret) }
  });
  const sign2 = (message) => {
    const signature2 = new Uint8Array(
      (native && nodeCrypto?.sign(null, message, native)) ?? ed25519.sign(message, secret)
    );
    remember(claimOf(publicKey2, message, toHex(signature2)));
    return signature2;
  };
  return { publicKey: publicKey2, sign: sign2 };
}
function verifySignature(publicKey2, message, signature2) {
  const claim = claimOf(publicKey2, message, signature2);
  if (knownValid.has(claim)) return true;
  const { key, isAcceptable, native } = loaded(publicKey2);
  const bytes2 = abytes3(fromHex(signature2), 2 * BYTES);
  const valid = isAcceptable && isAcceptableSignature(bytes2) && (native && nodeCrypto?.verify(null, message, native, bytes2) || ed25519.verify(bytes2, message, key, { zip215: false }));
  if (valid) remember(claim);
  return valid;
}
async function verifyingAside(checks) {
  if (nodeCrypto === void 0) return checks(verifySignature);
  const signed = [];
  try {
    const result = checks((...each) => signed.push(each) > 0);
    if ((await Promise.all(signed.map((each) => isAcceptedAside(...each)))).every(Boolean)) return result;
  } catch {
  }
  return checks(verifySignature);
}
function isAcceptedAside(publicKey2, message, signature2) {
  const claim = claimOf(publicKey2, message, signature2);
  const pending = knownValid.has(claim) || beingChecked.get(claim);
  if (pending) return pending;
  const { native } = loaded(publicKey2);
  const bytes2 = abytes3(fromHexPooled(signature2), 2 * BYTES);
  if (!native || !isAcceptableSignature(bytes2)) return false;
  const verdict = new Promise(
    (resolve) => nodeCrypto?.verify(null, message, native, bytes2, (error, valid) => {
      beingChecked.delete(claim);
      if (!error && valid) remember(claim);
      resolve(!error && valid);
    })
  );
  beingChecked.set(claim, verdict);
  return verdict;
}
function isAcceptableSignature(bytes2) {
  const isFarBelowOrder = bytes2[2 * BYTES - 1] < 16;
  return isAcceptablePoint(bytes2) && (isFarBelowOrder || bytesToNumberLE(bytes2.subarray(BYTES)) < ed25519.Point.Fn.ORDER);
}
function loaded(publicKey2) {
  const found = loadedKeys.get(publicKey2) ?? load(publicKey2);
  if (loadedKeys.size >= REMEMBERED_KEYS) loadedKeys.clear();
  loadedKeys.set(publicKey2, found);
  return found;
}
function load(publicKey2) {
  const key = abytes3(fromHex(publicKey2), BYTES);
  const isAcceptable = isAcceptablePoint(key);
  return { key, isAcceptable, native: isAcceptable && nodeCrypto?.createPublicKey({ format: "jwk", key: jwkOf(key) }) };
}
function isAcceptablePoint(encoded) {
  if (!DOUBTFUL_SECOND_BYTES.includes(encoded[1])) return true;
  const y = bytesToNumberLE(encoded.subarray(0, BYTES)) & Y_MASK;
  return y < ed25519.Point.Fp.ORDER && !SMALL_ORDER_YS.includes(y);
}
function jwkOf(publicKey2) {
  return { kty: "OKP", crv: "Ed25519", x: base64urlnopad.encode(publicKey2) };
}
function claimOf(publicKey2, message, signature2) {
  return `${publicKey2} ${toHex(message)} ${signature2}`;
}
function remember(claim) {
  if (knownValid.size >= REMEMBERED_SIGNATURES) knownValid.clear();
  knownValid.add(claim);
}

// src/codec/json.ts
var MAX_DEPTH = 64;
var TOKEN = /"[^"\\]*(?:\\.[^"\\]*)*"|[[\]{}]|[^\s"[\]{},:]+/g;
function parseJson(text2) {
  try {
    JSON.parse(text2);
  } catch (error) {
    throw new MalformedError(`it is not JSON: ${error.message}`);
  }
  const tokens = text2.matchAll(TOKEN);
  const next = () => tokens.next().value?.[0] ?? "";
  const value = (token, depth) => {
    wellFormed(depth <= MAX_DEPTH, "it is nested too deeply");
    if (token === "[") {
      const items = [];
      for (let item = next(); item !== "]"; item = next()) items.push(value(item, depth + 1));
      return items;
    }
    if (token === "{") {
      const fields3 = /* @__PURE__ */ new Map();
      for (let quoted = next(); quoted !== "}"; quoted = next()) {
        const name = JSON.parse(quoted);
        wellFormed(!fields3.has(name), `${quoted} is named twice`);
        fields3.set(name, value(next(), depth + 1));
      }
      return Object.fromEntries(fields3);
    }
    return /^-?\d{1,40}$/.test(token) ? BigInt(token) : JSON.parse(token);
  };
  const parsed = value(next(), 0);
  wellFormed(isObject(parsed), "it is not a JSON object");
  return parsed;
}
function printJson(value, indent = "") {
  const inner = `${indent}  `;
  const block = (open, lines, close) => lines.length === 0 ? open + close : `${open}
${inner}${lines.join(`,
${inner}`)}
${indent}${close}`;
  if (isObject(value)) {
    const fields3 = Object.entries(value).map(([name, field]) => `${JSON.stringify(name)}: ${printJson(field, inner)}`);
    return block("{", fields3, "}");
  }
  if (Array.isArray(value)) {
    const items = value.map((item) => printJson(item, inner));
    return block("[", items, "]");
  }
  return typeof value === "bigint" ? value.toString() : JSON.stringify(value);
}
function isObject(value) {
  return typeof value === "object" && value !== null && !Array.isArray(value);
}
function textIn(parent, name) {
  const value = parent[name];
  wellFormed(typeof value === "string", `"${name}" is missing, or is not a string`);
  return value;
}
function numberIn(parent, name) {
  const value = parent[name];
  wellFormed(
    typeof value === "bigint" && Number.isSafeInteger(Number(value)),
    `"${name}" is missing, or is not a whole number`
  );
  return Number(value);
}
function numbersIn(parent, name) {
  const value = parent[name];
  wellFormed(Array.isArray(value), `"${name}" is missing, or is not a list`);
  return value.map((item) => numberIn({ [name]: item }, name));
}
function objectIn(parent, name) {
  const value = parent[name];
  wellFormed(isObject(value), `"${name}" is missing, or is not an object`);
  return value;
}
function objectsIn(parent, name) {
  const value = parent[name];
  wellFormed(Array.isArray(value) && value.every(isObject), `"${name}" is missing, or is not a list of objects`);
  return value;
}
function textsIn(parent, name) {
  const value = parent[name];
  wellFormed(
    Array.isArray(value) && value.every((item) => typeof item === "string"),
    `"${name}" is missing, or is not a list of strings`
  );
  return value;
}
function allowOnly(parent, ...names) {
  const stranger = Object.keys(parent).find((name) => !names.includes(name));
  wellFormed(stranger === void 0, `"${stranger}" is not a known field`);
}

// src/codec/cursor.ts
var Input = class {
  constructor(bytes2) {
    this.bytes = bytes2;
    this.#hexOf = hexOfParts(bytes2);
  }
  bytes;
  #position = 0;
  #hexOf;
  get remaining() {
    return this.bytes.length - this.#position;
  }
  /** The next byte, which stays unread. */
  peek() {
    return this.bytes[this.bytes.length - this.remaining];
  }
  take(length) {
    return this.bytes.subarray(this.#skip(length), this.#position);
  }
  hex(length) {
    return this.#hexOf(this.#skip(length), this.#position);
  }
  /** Reads up to four bytes, the highest first. */
  unsigned(length) {
    let value = 0;
    for (let at = this.#skip(length); at < this.#position; at++) value = 256 * value + this.bytes[at];
    return value;
  }
  #skip(length) {
    wellFormed(length >= 0 && length <= this.remaining, "the bytes end too early");
    this.#position += length;
    return this.#position - length;
  }
};
var SCRATCH_BYTES = 8192;
var scratch;
var Output = class _Output {
  constructor(bytes2) {
    this.bytes = bytes2;
  }
  bytes;
  #length = 0;
  /** Shows `use` what was written. Those bytes are overwritten once it has returned. */
  static lend(write, use) {
    const borrowed = scratch ?? new Uint8Array(SCRATCH_BYTES);
    scratch = void 0;
    const output = new _Output(borrowed);
    write(output);
    const written = output.bytes.subarray(0, output.#length);
    const result = use(written);
    written.fill(0);
    scratch = borrowed;
    return result;
  }
  push(part) {
    const start = this.#extend(part.length);
    this.bytes.set(part, start);
  }
  hex(digits) {
    const start = this.#extend(digits.length >> 1);
    hexInto(digits, this.bytes, start);
  }
  /** Writes the lowest bytes of a number of 32 bits, the highest first. */
  integer(value, length) {
    const start = this.#extend(length);
    for (let at = 0; at < length; at++) this.bytes[start + at] = value >>> 8 * (length - 1 - at);
  }
  #extend(length) {
    this.#length += length;
    if (this.#length > this.bytes.length) {
      const larger = new Uint8Array(2 * this.#length);
      larger.set(this.bytes);
      this.bytes = larger;
    }
    return this.#length - length;
  }
};

// src/codec/layout.ts
function decode(layout, bytes2) {
  const input = new Input(bytes2);
  const value = layout.read(input);
  wellFormed(input.remaining === 0, "bytes are left over");
  return value;
}
function encode(layout, value) {
  return Output.lend(
    (output) => layout.write(value, output),
    (written) => written.slice()
  );
}
function converted(layout, from, to) {
  return {
    read: (input) => from(layout.read(input)),
    write: (value, output) => layout.write(to(value), output)
  };
}
function checked(layout, rule, complaint) {
  const check = (value) => {
    wellFormed(rule(value), complaint);
    return value;
  };
  return converted(layout, check, check);
}
function fixed(length) {
  const complaint = `a value is not ${2 * length} hex digits`;
  return {
    read: (input) => input.hex(length),
    write(value, output) {
      wellFormed(value.length === 2 * length, complaint);
      output.hex(value);
    }
  };
}
var NOT_WHOLE = "a number is not whole, or is beyond 2^53";
function long(words2) {
  const bits = 32 * words2;
  return {
    read(input) {
      let value = 0n;
      for (let word = 0; word < words2; word++) value = value << 32n | BigInt(input.unsigned(4));
      return BigInt.asIntN(bits, value);
    },
    write(value, output) {
      if (typeof value !== "bigint") throw new MalformedError(`${value} is not a bigint`);
      if (BigInt.asIntN(bits, value) !== value) throw doesNotFit(value, bits);
      for (let shift = BigInt(bits - 32); shift >= 0n; shift -= 32n)
        output.integer(Number(BigInt.asUintN(32, value >> shift)), 4);
    }
  };
}
function short(length, wrap) {
  return {
    read: (input) => wrap(input.unsigned(length)),
    write(value, output) {
      wellFormed(Number.isSafeInteger(value), NOT_WHOLE);
      if (wrap(value) !== value) throw doesNotFit(value, 8 * length);
      output.integer(value, length);
    }
  };
}
function doesNotFit(value, bits) {
  return new MalformedError(`${value} does not fit in ${bits} bits`);
}
var u8 = short(1, (value) => value & 255);
var u16 = short(2, (value) => value & 65535);
var i32 = short(4, (value) => value | 0);
var i64 = long(2);
var i128 = long(4);
var count = {
  read(input) {
    const value = (input.unsigned(4) | 0) * 2 ** 32 + input.unsigned(4);
    wellFormed(Number.isSafeInteger(value), NOT_WHOLE);
    return value;
  },
  write(value, output) {
    wellFormed(Number.isSafeInteger(value), NOT_WHOLE);
    output.integer(Math.floor(value / 2 ** 32), 4);
    output.integer(value, 4);
  }
};
var flag = converted(
  checked(u8, (byte) => byte <= 1, "a flag is neither 0 nor 1"),
  Boolean,
  Number
);
var hash = fixed(32);
var publicKey = fixed(32);
var signature = fixed(64);
function bytes(length) {
  return {
    read: (input) => new Uint8Array(input.take(length.read(input))),
    write(value, output) {
      length.write(value.length, output);
      output.push(value);
    }
  };
}
function text(length) {
  const read = (encoded) => {
    const decoded = fromUtf8(encoded);
    wellFormed(decoded !== void 0, "a text is not UTF-8");
    return decoded;
  };
  return converted(bytes(length), read, toUtf8);
}
function list(length, item) {
  return {
    read(input) {
      const size = length.read(input);
      wellFormed(size >= 0 && size <= input.remaining, "the bytes end too early");
      const values = [];
      while (values.length < size) values.push(item.read(input));
      return values;
    },
    write(values, output) {
      length.write(values.length, output);
      for (const value of values) item.write(value, output);
    }
  };
}
function rest(item) {
  return {
    read(input) {
      const values = [];
      while (input.remaining > 0) values.push(item.read(input));
      return values;
    },
    write(values, output) {
      for (const value of values) item.write(value, output);
    }
  };
}
function optional(item) {
  return {
    read: (input) => flag.read(input) ? item.read(input) : void 0,
    write(value, output) {
      flag.write(value !== void 0, output);
      if (value !== void 0) item.write(value, output);
    }
  };
}
function mark(byte) {
  return {
    read: (input) => input.peek() === byte && u8.read(input) === byte,
    write(present, output) {
      if (present) u8.write(byte, output);
    }
  };
}
function struct(fields3) {
  const names = Object.keys(fields3);
  return {
    read(input) {
      const value = {};
      for (const name of names) value[name] = fields3[name].read(input);
      return value;
    },
    write(value, output) {
      for (const name of names) fields3[name].write(value[name], output);
    }
  };
}
function oneOf(what, first, words2, codes = {}) {
  let next = first;
  const byCode = new Map(
    words2.map((word) => {
      next = (codes[word] ?? next) + 1;
      return [next - 1, word];
    })
  );
  const inOrder = [...byCode.keys()];
  return converted(
    u8,
    (code) => {
      const word = byCode.get(code);
      wellFormed(word !== void 0, `unknown ${what}`);
      return word;
    },
    (word) => {
      wellFormed(words2.includes(word), `unknown ${what}`);
      return inOrder[words2.indexOf(word)];
    }
  );
}
function union(what, first, variants, tags = {}) {
  const tag = oneOf(what, first, Object.keys(variants), tags);
  const variant = (type) => variants[type];
  return {
    read(input) {
      const type = tag.read(input);
      return { type, ...variant(type).read(input) };
    },
    write(value, output) {
      tag.write(value.type, output);
      variant(value.type).write(value, output);
    }
  };
}

// src/crypto/hash.ts
var TAGS = {
  leaf: 0,
  innerNode: 1,
  genesis: 2,
  blockHeader: 5,
  state: 7,
  entry: 8,
  charter: 13,
  openingPayload: 14,
  list: 20
};
var Pair = struct({ left: hash, right: hash });
var ZERO_HASH = "00".repeat(32);
function hashOf(domain, layout, value) {
  return Output.lend((output) => {
    output.integer(TAGS[domain], 1);
    layout.write(value, output);
  }, digest);
}
function digest(bytes2) {
  return nodeCrypto?.hash("sha256", bytes2) ?? toHex(sha256(bytes2));
}
function join(left, right) {
  return hashOf("innerNode", Pair, { left, right });
}

// src/crypto/merkle.ts
var REMEMBERED_JOINS = 4096;
var joinsByLeft = /* @__PURE__ */ new Map();
var Path = list(u8, hash);
function rootFrom(path, leaf, index, leaves) {
  if (index < 0 || index >= leaves) return void 0;
  let node = leaf;
  let used = 0;
  for (let at = index, last = leaves - 1; last > 0; at = half(at), last = half(last)) {
    if (neighbourOf(at) <= last) {
      const sibling = path[used++];
      if (sibling === void 0) return void 0;
      node = at % 2 === 0 ? joinAgain(node, sibling) : joinAgain(sibling, node);
    }
  }
  return used === path.length ? node : void 0;
}
function joinAgain(left, right) {
  const known = joinsByLeft.get(left);
  if (known?.right === right) return known.parent;
  const parent = join(left, right);
  if (joinsByLeft.size >= REMEMBERED_JOINS) joinsByLeft.clear();
  joinsByLeft.set(left, { right, parent });
  return parent;
}
var MultiPath = list(i32, hash);
function provesAll(path, given, leaves, root) {
  if (!given.every(({ index }, at) => index > (given[at - 1]?.index ?? -1) && index < leaves)) return false;
  let nodes = new Map(given.map((leaf) => [leaf.index, leaf.hash]));
  let used = 0;
  for (let last = leaves - 1; last > 0; last = half(last)) {
    const parents = /* @__PURE__ */ new Map();
    for (const [at, node] of nodes) {
      if (parents.has(half(at))) continue;
      if (neighbourOf(at) > last) {
        parents.set(half(at), node);
        continue;
      }
      const sibling = nodes.get(neighbourOf(at)) ?? path[used++];
      if (sibling === void 0) return false;
      parents.set(half(at), at % 2 === 0 ? join(node, sibling) : join(sibling, node));
    }
    nodes = parents;
  }
  return used === path.length && (nodes.size === 0 || nodes.get(0) === root);
}
var MerkleTree = class {
  root;
  #levels = [];
  constructor(leaves) {
    let level = leaves;
    for (; level.length > 1; level = above(level)) this.#levels.push(level);
    this.root = level[0] ?? ZERO_HASH;
  }
  path(leaf) {
    return this.#levels.flatMap((level, height) => level[neighbourOf(leaf >> height)] ?? []);
  }
};
function above(level) {
  return level.flatMap((left, at) => {
    if (at % 2 === 1) return [];
    const right = level[at + 1];
    return right === void 0 ? left : join(left, right);
  });
}
function half(index) {
  return Math.floor(index / 2);
}
function neighbourOf(index) {
  return index % 2 === 0 ? index + 1 : index - 1;
}

// src/draft/safe-text.ts
var HARMLESS = /^(?:[ -~€£¥]|(?=\p{L})[\p{sc=Latin}\p{sc=Greek}\p{sc=Cyrillic}\p{sc=Han}\p{sc=Hira}\p{sc=Kana}])$/u;
function safeText(text2) {
  return Array.from(text2, (character) => {
    if (character === "\\") return "\\\\";
    return HARMLESS.test(character) ? character : `\\u{${character.codePointAt(0)?.toString(16)}}`;
  }).join("");
}
function safeMemo(memo) {
  const text2 = fromUtf8(memo);
  return text2 === void 0 ? `\\x{${toHex(memo)}}` : safeText(text2);
}

// src/crypto/quorum.ts
var Signatures = checked(
  list(u16, struct({ signer: u16, signature })),
  (entries) => entries.length <= 255 && entries.every(({ signer }, at) => signer > (entries[at - 1]?.signer ?? -1)),
  "signers must be distinct and in rising order"
);
function checkQuorum(committee, message, signatures) {
  holds(signatures.length >= committee.quorum, "too-few-signatures");
  for (const entry of signatures) {
    const key = committee.keys[entry.signer];
    holds(key !== void 0, "unknown-signer");
    holds(verifySignature(key, message, entry.signature), "bad-signature");
  }
}

// src/ledger/handover.ts
var VIEWS_PER_EPOCH = 2n ** 40n;
function epochOfView(view) {
  return view < 0n ? -1 : Number(view / VIEWS_PER_EPOCH);
}
var BlockHeader = struct({
  view: i64,
  height: count,
  parentView: i64,
  parent: hash,
  timeMillis: count,
  payload: hash
});
var Vote = struct({
  choice: oneOf("kind of vote", 1, ["notarize", "nullify", "finalize"]),
  view: checked(i64, (view) => view > 0n && view < 2n ** 60n, "no such view"),
  block: hash
});
var Seats = checked(
  list(u16, struct({ member: u16, key: publicKey })),
  (seats) => seats.length >= 4 && seats.length <= 255,
  "a layer needs between 4 and 255 nodes"
);
var Terms = struct({
  version: u8,
  members: list(u16, struct({ name: text(i32), clientKey: publicKey, governanceKey: publicKey })),
  ordering: Seats,
  storage: Seats,
  execution: Seats,
  parameters: bytes(i32)
});
var Charter = struct({
  network: hash,
  epoch: count,
  previousOpening: hash,
  deadlineMillis: i64,
  terms: Terms
});
var Opening = struct({ charter: Charter, members: Signatures, carried: bytes(i32) });
var BlockInRound = struct({ round: i32, block: hash });
var Kind = oneOf("kind of handover", 1, ["ordered", "adopted"]);
var Ordered = struct({ vote: Vote, orderers: Signatures });
var Adopted = struct({
  round: checked(i32, (round) => round > 0, "a recovery's rounds begin at 1"),
  members: Signatures
});
var Decision = {
  read: (input) => Kind.read(input) === "ordered" ? Ordered.read(input) : Adopted.read(input),
  write(decision, output) {
    Kind.write("vote" in decision ? "ordered" : "adopted", output);
    if ("vote" in decision) Ordered.write(decision, output);
    else Adopted.write(decision, output);
  }
};
var Handover = struct({
  header: BlockHeader,
  opening: Opening,
  decision: Decision,
  executors: Signatures
});

// src/proof/seal.ts
var Attestation = struct({
  height: count,
  block: hash,
  timeMillis: count,
  stateRoot: hash,
  resultsRoot: hash
});
var StateSummary = struct({ records: i32, registerRoot: hash, historyRoot: hash });
var Signed = struct({
  attestation: Attestation,
  executors: Signatures,
  vote: Vote,
  orderers: Signatures,
  state: StateSummary
});
var Seal = {
  read(input) {
    const signed = Signed.read(input);
    return epochOf(signed) === 0 ? signed : { header: BlockHeader.read(input), ...signed };
  },
  write(seal, output) {
    Signed.write(seal, output);
    if (seal.header) BlockHeader.write(seal.header, output);
  }
};
function epochOf(seal) {
  return epochOfView(seal.vote.view);
}
function isHistoric(genesis, seals) {
  return seals.some((seal) => epochOf(seal) < genesis.epoch.number);
}
var BlockRecord = struct({
  height: count,
  block: hash,
  timeMillis: count,
  results: i32,
  resultsRoot: hash,
  entries: i32,
  entriesRoot: hash
});
var ProvenBlock = struct({ record: BlockRecord, path: Path });
function checkSeal(genesis, seal, trail) {
  const { attestation, executors, vote, orderers } = seal;
  holds(hashOf("state", StateSummary, seal.state) === attestation.stateRoot, "bad-proof");
  const epoch = genesis.epochAt(epochOf(seal));
  epoch.requireKnownVersion();
  const isAfterStart = epoch.number === 0 || precedes(epoch.opening, attestation);
  const isBeforeEnd = epoch === genesis.epoch || precedes(attestation, genesis.epochAt(epoch.number + 1).opening);
  holds(isAfterStart && isBeforeEnd, "wrong-epoch");
  checkQuorum(epoch.execution, epoch.bytesToSign("attestation", Attestation, attestation), executors);
  trail?.(
    `${executors.length} of ${epoch.execution.keys.length} executors signed the state at height ${attestation.height}`
  );
  holds(vote.choice === "finalize" && vote.block === attestation.block, "not-finalized");
  if (epoch.number > 0) checkHeader(seal);
  checkQuorum(epoch.ordering, epoch.bytesToSign("vote", Vote, vote), orderers);
  trail?.(`${orderers.length} of ${epoch.ordering.keys.length} orderers made that block final`);
}
function precedes(earlier, later) {
  return earlier.height < later.height && earlier.timeMillis < later.timeMillis;
}
function checkHeader({ attestation, header, vote }) {
  holds(
    header !== void 0 && hashOf("blockHeader", BlockHeader, header) === attestation.block && header.height === attestation.height && header.timeMillis === attestation.timeMillis && header.view % VIEWS_PER_EPOCH !== 0n,
    "not-finalized"
  );
  holds(epochOfView(header.view) === epochOfView(vote.view), "wrong-epoch");
}
function isAnachronism(genesis, timeMillis, blockMillis) {
  return timeMillis > blockMillis && genesis.epoch.number > 0;
}
function checkBlock(genesis, seal, { record, path }) {
  const root = rootFrom(path, hashOf("leaf", BlockRecord, record), record.height - 1, seal.attestation.height);
  holds(
    root === seal.state.historyRoot && !isAnachronism(genesis, record.timeMillis, seal.attestation.timeMillis),
    "bad-proof"
  );
}

// src/files/proof-file.ts
function find(check) {
  const passed = [];
  try {
    const { value, genesis, seals } = check((words2) => passed.push(words2));
    return { genuine: true, value, ...isHistoric(genesis, seals) && { historic: true }, passed };
  } catch (error) {
    if (!isVerdict(error)) throw error;
    const lacksHandover = error instanceof ProofError && error.fault === "unknown-epoch";
    return { genuine: false, reason: safeText(error.message), ...lacksHandover && { lacksHandover }, passed };
  }
}
function openFile(genesis, format, text2) {
  const shown = parseJson(text2);
  wellFormed(textIn(shown, "format") === format, `the format is not ${format}`);
  wellFormed(textIn(shown, "network") === genesis.network, "it names another network");
  return shown;
}
function withCarried(genesis, proof) {
  return proof.handovers === void 0 ? genesis : genesis.withHandovers(textsIn(proof, "handovers"));
}
function handoversFor(genesis, seals) {
  const handovers = genesis.handovers.slice(0, Math.max(0, ...seals.map(epochOf)));
  return handovers.length === 0 ? {} : { handovers };
}
function checkShown(shown, proven, field = "") {
  holds(shown !== void 0, "misreported", `"${field}" is missing`);
  holds(proven !== void 0, "misreported", `"${field}" is not something that the proof shows`);
  if (Array.isArray(shown) && Array.isArray(proven)) {
    for (let at = 0; at < Math.max(shown.length, proven.length); at++) {
      checkShown(shown[at], proven[at], `${field}[${at}]`);
    }
  } else if (isObject(shown) && isObject(proven)) {
    const [mine, theirs] = [new Map(Object.entries(proven)), new Map(Object.entries(shown))];
    for (const name of /* @__PURE__ */ new Set([...mine.keys(), ...theirs.keys()])) {
      if (field === "proof" && name === "handovers") continue;
      checkShown(theirs.get(name), mine.get(name), field === "" ? name : `${field}.${name}`);
    }
  } else if (shown !== proven) {
    holds(false, "misreported", `"${field}" is ${printJson(shown)}, but the proof shows ${printJson(proven)}`);
  }
}

// src/gateway/deadline.ts
var USUAL_TIMEOUT_MILLIS = 3e4;
function withOwnSignal(options) {
  return { ...options, signal: AbortSignal.any(options?.signal ? [options.signal] : []) };
}
async function within(options, run) {
  const { timeoutMillis = USUAL_TIMEOUT_MILLIS, signal } = options ?? {};
  const deadline = new AbortController();
  const end = () => deadline.abort();
  const timer = setTimeout(end, Math.min(timeoutMillis, 2 ** 31 - 1));
  if (signal?.aborted) end();
  signal?.addEventListener("abort", end);
  try {
    return await run(deadline.signal);
  } finally {
    clearTimeout(timer);
    signal?.removeEventListener("abort", end);
  }
}

// src/ledger/id.ts
var UUID_V7 = /^[0-9a-f]{8}-[0-9a-f]{4}-7[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}$/;
var TransactionId = checked(
  converted(fixed(16), withDashes, (id) => id.replaceAll("-", "")),
  (id) => UUID_V7.test(id),
  "an id must be a UUIDv7"
);
var TransactionKey = struct({ origin: i64, id: TransactionId, bodyHash: hash });
function newTransactionId(timeMillis = Date.now()) {
  wellFormed(Number.isInteger(timeMillis) && timeMillis >= 0 && timeMillis < 2 ** 48, "an id cannot hold that time");
  const random = toHex(randomBytes(10));
  const variant = (8 + Number.parseInt(random.charAt(3), 16) % 4).toString(16);
  const time = timeMillis.toString(16).padStart(12, "0");
  return withDashes(`${time}7${random.slice(0, 3)}${variant}${random.slice(4, 19)}`);
}
function windowOf(id, timing) {
  const timeMillis = Number.parseInt(id.replace("-", "").slice(0, 12), 16);
  return { opensMillis: timeMillis - timing.idSkewMillis, closesMillis: timeMillis + timing.idWindowMillis };
}
function withTime(id, timeMillis) {
  return withDashes(timeMillis.toString(16).padStart(12, "0") + id.replaceAll("-", "").slice(12));
}
function withDashes(digits) {
  return `${digits.slice(0, 8)}-${digits.slice(8, 12)}-${digits.slice(12, 16)}-${digits.slice(16, 20)}-${digits.slice(20)}`;
}
function isSameKey(one, other) {
  return one.origin === other.origin && one.id === other.id && one.bodyHash === other.bodyHash;
}

// src/ledger/ticket.ts
var TICKET_TAG = 16;
var Ticket = struct({
  terms: hash,
  deadlineMillis: i64,
  parties: checked(
    list(u8, i64),
    (parties) => parties.length >= 1 && parties.length <= 64 && parties.every((party, at) => at === 0 || parties[at - 1] < party),
    "a ticket has 1 to 64 parties, in rising order"
  )
});
var Tagged = union("operation", TICKET_TAG, { ticket: Ticket });
function nameOfTicket(ticket) {
  return hashOf("leaf", Tagged, { ...ticket, type: "ticket" });
}

// src/ledger/asset.ts
var MAX_MEMBER = 65535;
var MAX_AMOUNT = 2n ** 63n - 1n;
var AssetId = checked(
  converted(
    struct({ member: u16, code: text(u8) }),
    ({ member, code }) => `${code}@${member}`,
    (id) => ({ member: memberOfAsset(id), code: id.split("@")[0] ?? "" })
  ),
  (id) => /^[A-Z0-9][A-Z0-9.-]{0,31}@(0|[1-9]\d{0,4})$/.test(id) && memberOfAsset(id) <= MAX_MEMBER,
  "an asset is written CODE@MEMBER, such as USD@41"
);
var words = checked(
  text(u8),
  (name) => /^[A-Za-z0-9]([A-Za-z0-9 .#/-]{0,38}[A-Za-z0-9.])?$/.test(name),
  "a name has 1 to 40 letters and digits, with spaces or .#/- between"
);
var scale = checked(u8, (places) => places <= 9, "a scale is 0 to 9 decimal places");
var cropYear = checked(u16, (year) => year >= 1e3 && year <= 9999, "a crop year has four digits");
var Goods = union("kind of goods", 1, {
  currency: struct({ name: words, scale }),
  grain: struct({ commodity: words, grade: words, cropYear, measure: words, scale })
});
function memberOfAsset(id) {
  return Number(id.split("@")[1]);
}
function parseAmount(decimal, places) {
  const [, whole, fraction = ""] = /^(\d{1,19})(?:\.(\d+))?$/.exec(decimal) ?? [];
  wellFormed(whole !== void 0, `'${decimal}' is not an amount: write digits, with at most one point`);
  wellFormed(fraction.length <= places, `'${decimal}' has more than the asset's ${places} decimal places`);
  const minorUnits = BigInt(whole + fraction.padEnd(places, "0"));
  wellFormed(minorUnits > 0n && minorUnits <= MAX_AMOUNT, `'${decimal}' is zero, or too large`);
  return minorUnits;
}
function formatAmount(minorUnits, places) {
  if (minorUnits < 0n) return `-${formatAmount(-minorUnits, places)}`;
  const digits = minorUnits.toString().padStart(places + 1, "0");
  return places === 0 ? digits : `${digits.slice(0, -places)}.${digits.slice(-places)}`;
}

// src/ledger/claim.ts
var KeyLog = oneOf("key log", 0, ["requests", "files", "runs", "tokens"]);
var Charge = checked(
  struct({ counter: i64, amount: i64, limit: i64, day: struct({ beginsMillis: i64, endsMillis: i64 }) }),
  ({ limit, day }) => limit >= 0n && day.beginsMillis >= 0n && day.beginsMillis < day.endsMillis,
  "a charge's limit is not negative, and its day ends after it begins"
);
var Claimant = struct({ member: u16, log: KeyLog, memberKey: publicKey, sinceMillis: i64 });
var Name = fixed(16);
var Detail = checked(bytes(u8), (detail) => detail.length <= 96, "a claim's detail has at most 96 bytes");
var Claim = checked(
  {
    read(input) {
      const claimant = Claimant.read(input);
      const counts = u8.read(input);
      return {
        keys: Array.from({ length: counts & 15 }, () => Name.read(input)),
        fingerprint: Name.read(input),
        detail: Detail.read(input),
        charges: Array.from({ length: counts >> 4 }, () => Charge.read(input)),
        ...claimant
      };
    },
    write(claim, output) {
      Claimant.write(claim, output);
      u8.write(claim.charges.length << 4 | claim.keys.length, output);
      for (const name of [...claim.keys, claim.fingerprint]) Name.write(name, output);
      Detail.write(claim.detail, output);
      for (const charge of claim.charges) Charge.write(charge, output);
    }
  },
  ({ keys, charges }) => keys.length >= 1 && keys.length <= 8 && new Set(keys).size === keys.length && charges.length <= 8,
  "a claim has 1 to 8 keys, all different, and at most 8 charges"
);

// src/ledger/issuer-powers.ts
var BY_BIT = ["consent", "freeze"];
var HasPowers = mark(128);
var IssuerPowers = {
  read(input) {
    if (!HasPowers.read(input)) return [];
    const bits = u8.read(input);
    wellFormed(bits > 0 && bits < 1 << BY_BIT.length, "unknown powers of an issuer");
    return BY_BIT.filter((_, bit) => bits & 1 << bit);
  },
  write(powers2, output) {
    wellFormed(
      powers2.every((power) => BY_BIT.includes(power)),
      "an issuer's powers can only be consent and freeze"
    );
    const bits = powers2.reduce((all, power) => all | 1 << BY_BIT.indexOf(power), 0);
    HasPowers.write(bits > 0, output);
    if (bits > 0) u8.write(bits, output);
  }
};

// src/ledger/operation.ts
var Keyring = checked(
  struct({ threshold: u8, keys: list(u8, publicKey) }),
  ({ threshold, keys }) => threshold >= 1 && threshold <= keys.length && keys.length <= 8 && new Set(keys).size === keys.length,
  "an account has 1 to 8 different keys, and a threshold between 1 and their number"
);
var AccountStatus = oneOf("status of an account", 0, ["open", "frozen", "closed"]);
var Consent = oneOf("kind of consent", 0, ["unset", "given", "withdrawn"]);
var Definition = converted(
  struct({ asset: AssetId, powers: IssuerPowers, goods: Goods, issuer: i64 }),
  ({ powers: powers2, ...rest2 }) => powers2.length === 0 ? rest2 : { ...rest2, powers: powers2 },
  (definition) => ({ ...definition, powers: definition.powers ?? [] })
);
var StepName = converted(
  struct({ origin: i64, id: TransactionId, step: u8 }),
  (parts) => holdId(parts, parts.step),
  (hold) => {
    const [origin = "", id = "", step = ""] = hold.split(".");
    return { origin: BigInt(origin), id, step: Number(step) };
  }
);
var HoldId = checked(
  StepName,
  (hold) => /^(0|[1-9]\d{0,18})\.[^.]+\.([12]?\d|3[01])$/.test(hold),
  "a hold is written ORIGIN.UUID.STEP"
);
var PaymentEvidence = struct({
  paths: bytes(u16),
  attested: bytes(u8),
  witnesses: list(u8, struct({ key: publicKey, signature }))
});
var MAX_POSITIONS = 1e3;
var NetPositions = checked(
  list(
    u16,
    converted(
      struct({ account: i64, amount: i64, hold: optional(HoldId) }),
      ({ hold, ...rest2 }) => hold === void 0 ? rest2 : { ...rest2, hold },
      (position) => ({ ...position, hold: position.hold })
    )
  ),
  ({ length }) => length >= 1 && length <= MAX_POSITIONS,
  "a clearing has 1 to 1,000 positions"
);
var Step = union("operation", 1, {
  transfer: struct({ from: i64, to: i64, amount: i64 }),
  "define-asset": Definition,
  issue: struct({ asset: AssetId, to: i64, amount: i64 }),
  redeem: struct({ asset: AssetId, from: i64, amount: i64 }),
  "open-account": struct({ account: i64, asset: AssetId, keys: Keyring }),
  "set-status": struct({ account: i64, status: AccountStatus }),
  rekey: struct({ account: i64, keys: Keyring }),
  // An expiry of zero is never.
  "place-hold": struct({ from: i64, to: i64, amount: i64, poster: i64, releaser: i64, expiresMillis: i64 }),
  "post-hold": struct({ hold: HoldId, amount: i64 }),
  "release-hold": struct({ hold: HoldId }),
  claim: Claim,
  "set-restricted": struct({ asset: AssetId, restricted: flag }),
  "set-member-consent": struct({ asset: AssetId, member: u16, consent: Consent }),
  "set-account-consent": struct({
    asset: AssetId,
    account: i64,
    consent: oneOf("consent to an account", 1, ["given", "withdrawn"])
  }),
  "set-issuer-freeze": struct({ asset: AssetId, account: i64, frozen: flag }),
  ticket: Ticket,
  // `client.returnOf` makes one. The `payment` is ORIGIN.UUID.STEP, and `sequence` is that of the entry by which `from` was paid.
  return: struct({ from: i64, to: i64, amount: i64, payment: StepName, sequence: i64, evidence: PaymentEvidence }),
  clear: struct({ house: i64, positions: NetPositions })
});
var Operation = converted(
  Step,
  (step) => {
    wellFormed(step.type !== "claim" && step.type !== "ticket", "unknown operation");
    return step;
  },
  (operation) => operation
);
function positionsIn(operations) {
  return operations.reduce((count2, each) => count2 + (each.type === "clear" ? each.positions.length : 0), 0);
}
function holdId(placing, step) {
  return `${placing.origin}.${placing.id}.${step}`;
}
function originOfMember(member) {
  return 2n ** 62n + BigInt(member);
}

// src/ledger/reference.ts
var MAX_BYTES = 140;
var Reference = checked(
  text(u8),
  (reference) => toUtf8(reference).length <= MAX_BYTES && !/[\p{Cc}\p{Cs}]/u.test(reference),
  `a reference is text of at most ${MAX_BYTES} bytes, with no line breaks or other control characters`
);

// src/ledger/transaction.ts
var MAX_BYTES2 = 8192;
var BYTES_OF_POSITION = 42;
var TOO_LARGE = `a transaction has at most ${MAX_BYTES2} bytes, and ${BYTES_OF_POSITION} more for each position`;
var MAX_BODIES = 128;
var BodyBytes = struct({
  networkTag: fixed(4),
  id: TransactionId,
  origin: i64,
  signers: checked(
    list(u8, publicKey),
    (keys) => keys.length >= 1 && keys.length <= 16 && new Set(keys).size === keys.length,
    "a transaction has 1 to 16 signers, all different"
  ),
  steps: list(u8, Step),
  reference: Reference,
  memo: bytes(u16)
});
var Body = checked(
  converted(
    BodyBytes,
    ({ steps, ...rest2 }) => {
      const operations = steps.filter((step) => step.type !== "claim" && step.type !== "ticket");
      const last = steps.at(-1);
      wellFormed(
        !steps.some((step) => step.type === "return") || toUtf8(rest2.reference).length <= 80,
        "a return's reference has at most 80 bytes"
      );
      wellFormed(
        operations.length === steps.length - (last?.type === "claim" || last?.type === "ticket" ? 1 : 0),
        "a ticket or a claim must come last"
      );
      wellFormed(positionsIn(operations) <= MAX_POSITIONS, "a transaction has at most 1,000 positions");
      wellFormed(
        positionsIn(operations) === 0 || operations.every(({ type }) => type !== "return"),
        "a transaction has clearings or returns, not both"
      );
      return {
        operations,
        ...rest2,
        ...last?.type === "claim" && { claim: last },
        ...last?.type === "ticket" && { ticket: last }
      };
    },
    (body) => ({
      networkTag: body.networkTag,
      id: body.id,
      origin: body.origin,
      signers: body.signers,
      reference: body.reference,
      memo: body.memo,
      steps: [
        ...body.operations,
        ...body.claim ? [{ ...body.claim, type: "claim" }] : [],
        ...body.ticket ? [{ ...body.ticket, type: "ticket" }] : []
      ]
    })
  ),
  ({ operations, claim, ticket, origin }) => operations.length <= 32 && (operations.length >= 1 || ticket !== void 0 || claim !== void 0 && origin === originOfMember(claim.member)),
  "a transaction has 1 to 32 operations"
);
var Authorisation = checked(
  struct({ signature, index: u8, bodies: u8, path: Path }),
  ({ index, bodies }) => index < bodies && bodies <= MAX_BODIES,
  "one signature covers 1 to 128 transactions"
);
var Signed2 = {
  read(input) {
    const body = Body.read(input);
    const length = body.signers.length + (body.claim ? 1 : 0);
    return { body, authorisations: Array.from({ length }, () => Authorisation.read(input)) };
  },
  write({ body, authorisations }, output) {
    Body.write(body, output);
    for (const authorisation of authorisations) Authorisation.write(authorisation, output);
  }
};
function newBody(genesis, parts) {
  const { id = newTransactionId(), reference = "", memo = "" } = parts;
  const memoBytes = typeof memo === "string" ? toUtf8(memo) : memo;
  return decode(Body, encode(Body, { ...parts, networkTag: genesis.networkTag, id, reference, memo: memoBytes }));
}
function keyOf(body) {
  return { origin: body.origin, id: body.id, bodyHash: hashOf("leaf", Body, body) };
}
var Transaction = class _Transaction {
  body;
  authorisations;
  key;
  #bytes;
  constructor(encoded) {
    wellFormed(encoded.length <= MAX_BYTES2 + MAX_POSITIONS * BYTES_OF_POSITION, TOO_LARGE);
    this.#bytes = new Uint8Array(encoded);
    ({ body: this.body, authorisations: this.authorisations } = decode(Signed2, encoded));
    wellFormed(encoded.length <= MAX_BYTES2 + positionsIn(this.body.operations) * BYTES_OF_POSITION, TOO_LARGE);
    this.key = keyOf(this.body);
  }
  static parse(encoded) {
    return new _Transaction(encoded);
  }
  static of(body, authorisations) {
    return new _Transaction(encode(Signed2, { body, authorisations }));
  }
  /** Store these before sending them: after a crash, only the same bytes are safe to send. */
  get bytes() {
    return this.#bytes.slice();
  }
  /** Throws ProofError unless it is for this network and every signer has signed it. */
  verify(genesis, verify = verifySignature) {
    holds(this.body.networkTag === genesis.networkTag, "wrong-network");
    this.body.signers.forEach((signer, at) => {
      holds(
        authorises(genesis, signer, this.authorisations[at], this.key.bodyHash, "transactions", verify),
        "bad-signature"
      );
    });
    for (const { evidence } of this.body.operations.filter((operation) => operation.type === "return")) {
      holds(
        evidence.witnesses.every(({ key, signature: signature2 }) => verify(key, evidence.attested, signature2)),
        "bad-signature"
      );
    }
    const { claim } = this.body;
    const last = this.authorisations.at(-1);
    holds(!claim || authorises(genesis, claim.memberKey, last, this.key.bodyHash, "claims", verify), "bad-signature");
  }
};
function authorises(genesis, signer, given, bodyHash, kind = "transactions", verify = verifySignature) {
  if (given === void 0) return false;
  const root = rootFrom(given.path, bodyHash, given.index, given.bodies);
  return root !== void 0 && verify(signer, genesis.bytesToSign(kind, hash, root), given.signature);
}
async function authorise(genesis, bodies, signer) {
  wellFormed(bodies.length >= 1 && bodies.length <= MAX_BODIES, "one signature covers 1 to 128 transactions");
  const tree = new MerkleTree(bodies.map((body) => keyOf(body).bodyHash));
  const signed = toHex(await signer.sign(genesis.bytesToSign("transactions", hash, tree.root)));
  return bodies.map((_, index) => ({ signature: signed, index, bodies: bodies.length, path: tree.path(index) }));
}
async function signAll(genesis, bodies, signers) {
  const given = new Map(bodies.map((body) => [body, /* @__PURE__ */ new Map()]));
  for (const signer of signers) {
    const named = bodies.filter((body) => body.signers.includes(signer.publicKey));
    for (let start = 0; start < named.length; start += MAX_BODIES) {
      const share = named.slice(start, start + MAX_BODIES);
      for (const authorisation of await authorise(genesis, share, signer)) {
        given.get(share[authorisation.index])?.set(signer.publicKey, authorisation);
      }
    }
  }
  return bodies.map((body) => {
    const authorisations = body.signers.map((key) => {
      const authorisation = given.get(body)?.get(key);
      wellFormed(authorisation !== void 0, `no signer was given for the key ${key}`);
      return authorisation;
    });
    return Transaction.of(body, authorisations);
  });
}
async function sign(genesis, parts, ...signers) {
  const body = newBody(genesis, { ...parts, signers: [...new Set(signers.map((signer) => signer.publicKey))] });
  const [transaction] = await signAll(genesis, [body], signers);
  return transaction;
}

// src/draft/body-series.ts
var DAY_MILLIS = 864e5;
function seriesFrom(first, timing) {
  const bodies = [first];
  if (first.ticket === void 0) return bodies;
  const { idWindowMillis } = timing;
  const strideMillis = idWindowMillis - Math.floor(idWindowMillis / 20);
  const deadlineMillis = Number(first.ticket.deadlineMillis);
  let { opensMillis, closesMillis } = windowOf(first.id, timing);
  const latestMillis = Math.min(closesMillis + (MAX_BODIES - 1) * strideMillis, opensMillis + DAY_MILLIS, 2 ** 48 - 1);
  wellFormed(
    deadlineMillis <= latestMillis,
    `a draft's deadline is at most ${Math.floor((latestMillis - opensMillis) / 6e4)} minutes after it opens`
  );
  wellFormed(deadlineMillis >= closesMillis, "a draft's deadline cannot come before its first id's window closes");
  while (closesMillis < deadlineMillis) {
    closesMillis = Math.min(closesMillis + strideMillis, deadlineMillis);
    bodies.push({ ...first, id: withTime(first.id, closesMillis - idWindowMillis) });
  }
  return bodies;
}

// src/draft/named-holds.ts
function holdsClearedBy(body) {
  const holds2 = body.operations.filter(({ type }) => type === "clear").flatMap(holdsIn);
  return [...new Set(holds2.filter((hold) => !isNamedAfter(hold, body)))];
}
function requireNoHoldOfSeries(bodies) {
  const holds2 = bodies[0]?.operations.flatMap(holdsIn) ?? [];
  wellFormed(
    !holds2.some((hold) => bodies.some((body) => isNamedAfter(hold, body))),
    "a draft with a deadline cannot name a hold that it places itself"
  );
}
function isNamedAfter(hold, { origin, id }) {
  return hold.startsWith(`${origin}.${id}.`);
}
function holdsIn(operation) {
  if (operation.type === "clear") return operation.positions.flatMap(({ hold }) => hold ?? []);
  return "hold" in operation ? [operation.hold] : [];
}

// src/draft/parties.ts
function originOf(body, referenced) {
  const party = partiesOf(body, referenced).find(({ origin }) => origin === body.origin);
  wellFormed(party !== void 0 && !referenced.isOpenedHere(body.origin), "its origin is not one of its parties");
  return party;
}
function partiesOf({ operations, signers }, referenced) {
  const statusSet = /* @__PURE__ */ new Map();
  const account = (number) => ({
    name: `account ${number}`,
    origin: number,
    member: referenced.account(number).member,
    keys: referenced.account(number).keys
  });
  const member = (number) => {
    const { name = "", clientKey = "" } = referenced.epoch.members[number] ?? {};
    return {
      name: `${safeText(name)} (member ${number})`,
      origin: originOfMember(number),
      member: number,
      keys: { threshold: 1, keys: [clientKey] }
    };
  };
  const memberOf = (number) => member(referenced.account(number).member);
  const statusOf = (number) => statusSet.get(number) ?? referenced.account(number).status;
  const named = ({ keys }) => keys.keys.filter((key) => signers.includes(key)).length;
  const signing = (operation) => {
    switch (operation.type) {
      case "transfer":
      case "return":
        return [account(operation.from)];
      case "place-hold":
        return [account(operation.from), ...[memberOf(operation.from)].filter(named)];
      case "define-asset":
        return [account(operation.issuer), member(memberOfAsset(operation.asset))];
      case "issue":
      case "set-restricted":
      case "set-member-consent":
      case "set-account-consent":
      case "set-issuer-freeze":
        return [account(referenced.asset(operation.asset).issuer)];
      case "redeem":
        return [account(operation.from), account(referenced.asset(operation.asset).issuer)];
      case "open-account":
        return [memberOf(operation.account)];
      case "set-status":
        statusSet.set(operation.account, operation.status);
        return [memberOf(operation.account)];
      case "rekey":
        return [
          account(operation.account),
          ...statusOf(operation.account) === "frozen" ? [memberOf(operation.account)] : []
        ];
      case "clear":
        return [account(operation.house)];
      case "post-hold":
        return [account(referenced.terms(operation.hold).poster)];
      case "release-hold": {
        const terms = referenced.terms(operation.hold);
        const [releaser, payee, manager] = [account(terms.releaser), account(terms.to), memberOf(terms.from)];
        if (named(manager) > 0)
          return [named(payee) > 0 && named(releaser) < releaser.keys.threshold ? payee : releaser, manager];
        return statusOf(terms.releaser) === "open" ? [releaser] : [releaser, manager];
      }
    }
  };
  const all = [...operations.flatMap(signing), ...[...referenced.consentingIssuers].map(account)];
  return [...new Map(all.map((party) => [party.name, party])).values()];
}

// src/ledger/records.ts
var HoldTerms = converted(
  Operation,
  (operation) => {
    wellFormed(operation.type === "place-hold", "a hold's terms are those of another operation");
    return operation;
  },
  (terms) => terms
);
var Frontier = {
  read(input) {
    const size = count.read(input);
    wellFormed(size >= 0, "a log has a negative size");
    return { size, peaks: [...size.toString(2).replaceAll("0", "")].map(() => hash.read(input)) };
  },
  write({ size, peaks }, output) {
    count.write(size, output);
    for (const peak of peaks) hash.write(peak, output);
  }
};
var FROZEN_BY_ISSUER = 4;
var CONSENT_WITHDRAWN = 8;
var AccountFields = converted(
  struct({
    number: i64,
    member: u16,
    asset: AssetId,
    status: u8,
    issuer: flag,
    keys: Keyring,
    balance: i64,
    held: i64,
    entries: hash
  }),
  (account) => ({
    ...account,
    status: decode(AccountStatus, Uint8Array.of(account.status & ~(FROZEN_BY_ISSUER | CONSENT_WITHDRAWN))),
    frozenByIssuer: (account.status & FROZEN_BY_ISSUER) !== 0,
    consentWithdrawn: (account.status & CONSENT_WITHDRAWN) !== 0
  }),
  (account) => ({
    ...account,
    status: decode(u8, encode(AccountStatus, account.status)) | (account.frozenByIssuer ? FROZEN_BY_ISSUER : 0) | (account.consentWithdrawn ? CONSENT_WITHDRAWN : 0)
  })
);
var Consents = struct({
  restricted: flag,
  members: checked(
    list(u8, struct({ member: u16, consent: oneOf("kind of consent", 1, ["given", "withdrawn"]) })),
    (all) => all.every(({ member }, index) => member > (all[index - 1]?.member ?? -1)),
    "an asset's consents are out of order"
  )
});
var AssetTail = struct({ goods: Goods, issuer: i64, issued: i128 });
var AssetFields = {
  read(input) {
    const id = AssetId.read(input);
    const powers2 = IssuerPowers.read(input);
    const consents = powers2.includes("consent") ? Consents.read(input) : { restricted: false, members: [] };
    return { id, powers: powers2, consents, ...AssetTail.read(input) };
  },
  write(asset, output) {
    AssetId.write(asset.id, output);
    IssuerPowers.write(asset.powers, output);
    if (asset.powers.includes("consent")) Consents.write(asset.consents, output);
    AssetTail.write(asset, output);
  }
};
var RecordKey = union(
  "kind of record",
  1,
  {
    account: struct({ number: i64 }),
    asset: struct({ id: AssetId }),
    hold: struct({ id: HoldId }),
    book: struct({ member: u16 }),
    catalogue: struct({ member: u16 }),
    "key-log": struct({ member: u16, log: KeyLog }),
    counters: struct({ member: u16, group: u8 }),
    ticket: struct({ name: hash }),
    returns: struct({ account: i64, sequence: count })
  },
  { ticket: 8 }
);
var RegisterRecord = union(
  "kind of record",
  1,
  {
    account: AccountFields,
    asset: AssetFields,
    hold: struct({
      id: HoldId,
      bodyHash: hash,
      terms: HoldTerms,
      state: oneOf("state of a hold", 0, ["active", "posted", "released", "expired"]),
      remaining: i64,
      endedMillis: count
    }),
    book: struct({ member: u16, entries: count, accounts: i32, holds: i32, highestAccount: i64 }),
    catalogue: struct({ member: u16, assets: list(u16, AssetId) }),
    "key-log": struct({ member: u16, log: KeyLog, frontier: Frontier }),
    counters: struct({
      member: u16,
      group: u8,
      counters: checked(
        list(u8, struct({ name: i64, total: i64, endsMillis: i64 })),
        (all) => all.length <= 32,
        "a group has at most 32 counters"
      )
    }),
    ticket: struct({ name: hash, deadlineMillis: count, member: u16, user: TransactionKey }),
    returns: struct({
      account: i64,
      sequence: count,
      member: u16,
      returned: i64,
      closesAccount: flag,
      closesMember: flag
    })
  },
  { ticket: 8 }
);
function emptyBook(member) {
  return { type: "book", member, entries: 0, accounts: 0, holds: 0, highestAccount: -1n };
}
var SERIALS_APART = 2n ** 13n;
function nextAccount(genesis, book) {
  const { numbering } = genesis.epoch;
  const next = numbering.nextAfter(book.member, book.highestAccount);
  if (next > book.highestAccount) return next;
  return next + BigInt(book.accounts) * SERIALS_APART * (numbering.nextAfter(book.member, next) - next);
}

// src/proof/register.ts
var MAX_LEVEL = 12;
var RegisterLeaf = struct({ next: RecordKey, record: RegisterRecord });
var ProvenRecords = checked(
  struct({ level: u8, index: i32, leaves: list(u16, RegisterLeaf), path: Path }),
  ({ level, index }) => level <= MAX_LEVEL && index >= 0 && index < 2 ** (31 - level),
  "no such range of leaves"
);
var RecordProof = struct({ key: RecordKey, proven: ProvenRecords, seal: Seal });
function checkRecord(genesis, key, proof, trail) {
  const asked = bytesOf(key);
  holds(bytesOf(proof.key) === asked, "wrong-subject", "the proof is of another record");
  const { level, leaves } = proof.proven;
  const leaf = level === 0 && leaves.length === 1 ? leaves[0] : void 0;
  wellFormed(leaf !== void 0 && covers(leaf, asked), "the proof is not of the leaf that covers its key");
  checkSeal(genesis, proof.seal, trail);
  checkLeaves(proof.seal, proof.proven);
  return bytesOf(leaf.record) === asked ? leaf.record : void 0;
}
function provenAccount(genesis, proof, trail) {
  const record = checkRecord(genesis, proof.key, proof, trail);
  wellFormed(record?.type === "account", "the account is not shown to exist");
  return record;
}
function checkLeaves({ state }, { level, index, leaves, path }) {
  const width = 2 ** level;
  holds(leaves.length === Math.max(0, Math.min(width, state.records - index * width)), "bad-proof");
  if (leaves.length === 0) {
    holds(path.length === 0, "bad-proof");
    return;
  }
  const subtree = new MerkleTree(leaves.map((leaf) => hashOf("leaf", RegisterLeaf, leaf))).root;
  holds(rootFrom(path, subtree, index, Math.ceil(state.records / width)) === state.registerRoot, "bad-proof");
}
function covers(leaf, key) {
  const [own, next] = [bytesOf(leaf.record), bytesOf(leaf.next)];
  return own < next ? own <= key && key < next : own <= key || key < next;
}
function bytesOf(key) {
  return toHex(encode(RecordKey, key));
}

// src/draft/proof-bundle.ts
var MAX_PROOFS = 8 * 32 + 1e3;
var UnprovenError = class extends MalformedError {
  constructor(subject) {
    super(`it has no proof of ${subject.type} ${subject.id}`);
    this.subject = subject;
  }
  subject;
};
var ProofBundle = class {
  constructor(genesis) {
    this.genesis = genesis;
  }
  genesis;
  recordProofs = [];
  seals = [];
  #epoch = 0;
  #oldestMillis;
  #known = /* @__PURE__ */ new Map();
  /** The time of the oldest proof of an account that it names, whose keys may have changed since. */
  get oldestMillis() {
    return this.#oldestMillis;
  }
  /** That of the newest proof, so that no later charter changes whom a draft needs. Proofs of holds may be added later, and do not count. */
  get epoch() {
    return this.genesis.epochAt(this.#epoch);
  }
  /** Throws unless the proof holds. */
  addRecord(bytes2) {
    wellFormed(this.recordProofs.length < MAX_PROOFS, "it has more proofs than a transaction can need");
    const proof = decode(RecordProof, bytes2);
    const record = checkRecord(this.genesis, proof.key, proof);
    if (proof.key.type === "asset" || proof.key.type === "hold") this.#learn(proof.key, record, proof.seal);
    if (proof.key.type === "account") this.#learn({ type: "account", id: proof.key.number }, record, proof.seal);
    if (proof.key.type !== "hold") this.#epoch = Math.max(this.#epoch, epochOf(proof.seal));
    this.recordProofs.push(bytes2);
    this.seals.push(proof.seal);
  }
  account(id) {
    return this.#recall({ type: "account", id });
  }
  asset(id) {
    return this.#recall({ type: "asset", id });
  }
  hold(id) {
    return this.#recall({ type: "hold", id });
  }
  /** Undefined unless it is proven to exist. */
  holdAtHand(id) {
    return this.#known.get(`hold ${id}`)?.record;
  }
  #learn({ type, id }, record, { attestation: { timeMillis } }) {
    if (!this.#known.has(`${type} ${id}`)) this.#known.set(`${type} ${id}`, { record, timeMillis });
  }
  #recall(subject) {
    const name = `${subject.type} ${subject.id}`;
    const known = this.#known.get(name);
    if (known === void 0) throw new UnprovenError(subject);
    const { record, timeMillis } = known;
    wellFormed(record !== void 0, `there is no ${name}`);
    if (subject.type === "account") this.#oldestMillis = Math.min(this.#oldestMillis ?? timeMillis, timeMillis);
    return record;
  }
};

// src/draft/referenced-records.ts
var ReferencedRecords = class {
  /** The epoch of the proofs. */
  epoch;
  /** The assets that it names and does not define. */
  provenAssets = /* @__PURE__ */ new Map();
  /** The issuers that must sign for an account that it opens. */
  consentingIssuers = /* @__PURE__ */ new Set();
  #proofBundle;
  #opened = /* @__PURE__ */ new Map();
  #defined = /* @__PURE__ */ new Map();
  #placed = /* @__PURE__ */ new Map();
  /** Looks up all that the body names, and refuses one that could not settle whatever the balances. */
  constructor(body, proofBundle) {
    this.epoch = proofBundle.epoch;
    this.#proofBundle = proofBundle;
    body.operations.forEach((operation, step) => {
      this.#admit(operation);
      if (operation.type === "place-hold") this.#placed.set(holdId(body, step), operation);
    });
  }
  account(number) {
    return this.#opened.get(number) ?? this.#proofBundle.account(number);
  }
  isOpenedHere(number) {
    return this.#opened.has(number);
  }
  asset(id) {
    const defined = this.#defined.get(id);
    if (defined !== void 0) return defined;
    const proven = this.#proofBundle.asset(id);
    this.provenAssets.set(id, proven);
    return proven;
  }
  scale(id) {
    return this.asset(id).goods.scale;
  }
  terms(id) {
    return this.#placed.get(id) ?? this.#proofBundle.hold(id).terms;
  }
  /** A clearing's hold may have no proof. */
  termsAtHand(id) {
    return this.#placed.get(id) ?? this.#proofBundle.holdAtHand(id)?.terms;
  }
  #admit(operation) {
    wellFormed(!("amount" in operation) || operation.amount > 0n, "an amount must be above 0");
    switch (operation.type) {
      case "transfer":
      case "return":
        return this.#requirePayment(operation);
      case "issue":
        return this.#requireIssued(operation.asset, operation.to);
      case "redeem":
        return this.#requireIssued(operation.asset, operation.from);
      case "define-asset":
        return this.#define(operation);
      case "open-account":
        return this.#open(operation);
      case "set-status":
      case "rekey":
        return this.scale(this.account(operation.account).asset);
      case "place-hold":
        return this.#requireTerms(operation);
      case "post-hold":
      case "release-hold":
        return this.#requireTerms(this.terms(operation.hold));
      case "clear":
        return this.#requireBalanced(operation);
      case "set-restricted":
        return this.#changeConsents(operation.asset, { restricted: operation.restricted });
      case "set-member-consent":
        return this.#setMemberConsent(operation);
      case "set-account-consent":
      case "set-issuer-freeze":
        this.#requirePower(operation.asset, operation.type === "set-issuer-freeze" ? "freeze" : "consent");
        return this.#requireIssued(operation.asset, operation.account);
    }
  }
  /** The positions' accounts need no proof, since none of them signs, and the ledger refuses any of another asset. */
  #requireBalanced({ house, positions }) {
    this.scale(this.account(house).asset);
    wellFormed(positions.reduce((sum, { amount }) => sum + amount, 0n) === 0n, "the positions must add up to zero");
    for (const { account, amount, hold } of positions) {
      wellFormed(amount > 0n || hold !== void 0, `account ${account} is not paid, so its position needs a hold`);
    }
  }
  #requireHolds(number, asset) {
    const held = this.account(number).asset;
    wellFormed(held === asset, `account ${number} holds ${held}, not ${asset}`);
  }
  #requirePayment({ from, to }) {
    wellFormed(from !== to, `account ${from} cannot pay itself`);
    const { asset } = this.account(from);
    this.scale(asset);
    this.#requireHolds(to, asset);
  }
  #requireIssued(id, holder) {
    this.account(this.asset(id).issuer);
    this.#requireHolds(holder, id);
  }
  #requireTerms(terms) {
    this.#requirePayment(terms);
    this.account(terms.poster);
    this.account(terms.releaser);
  }
  #define({ asset, goods, issuer, powers: powers2 = [] }) {
    const member = memberOfAsset(asset);
    wellFormed(this.account(issuer).member === member, `the issuer of ${asset} must be an account of its member`);
    wellFormed(!this.#defined.has(asset), `${asset} is defined twice`);
    this.#defined.set(asset, {
      goods,
      issuer,
      powers: powers2,
      consents: { restricted: powers2.includes("consent"), members: [] }
    });
  }
  #open({ account, asset, keys }) {
    wellFormed(account >= 0n && account < 2n ** 53n, "a new account's number is at least 0, and below 2^53");
    wellFormed(!this.#opened.has(account), `account ${account} is opened twice`);
    const { issuer, consents } = this.asset(asset);
    const member = this.epoch.numbering.openerOf(account);
    this.#opened.set(account, { member, asset, status: "open", keys });
    if (consents.restricted && member !== memberOfAsset(asset) && consents.members.every((named) => named.member !== member)) {
      this.account(issuer);
      this.consentingIssuers.add(issuer);
    }
  }
  #setMemberConsent({ asset, member, consent }) {
    wellFormed(member < this.epoch.members.length, `there is no member ${member}`);
    wellFormed(member !== memberOfAsset(asset), `member ${member} needs no consent to hold its own asset`);
    const others = this.asset(asset).consents.members.filter((named) => named.member !== member);
    this.#changeConsents(asset, { members: consent === "unset" ? others : [...others, { member, consent }] });
  }
  #requirePower(id, power) {
    wellFormed(this.asset(id).powers.includes(power), `the issuer of ${id} lacks the power '${power}'`);
  }
  #changeConsents(id, change) {
    this.#requirePower(id, "consent");
    const asset = this.asset(id);
    this.account(asset.issuer);
    this.#defined.set(id, { ...asset, consents: { ...asset.consents, ...change } });
  }
};

// src/draft/draft.ts
var FORMAT = "granary-draft-1";
var BLANK_SIGNATURE = "00".repeat(64);
var READS_AT_ONCE = 32;
var Draft = class _Draft {
  constructor(body, proofBundle, signatures) {
    this.body = body;
    this.proofBundle = proofBundle;
    this.signatures = signatures;
    holds(body.networkTag === proofBundle.genesis.networkTag, "wrong-network");
    wellFormed(body.claim === void 0, "it has a claim on payment keys, which no draft may have");
    this.#bodies = seriesFrom(body, proofBundle.genesis.timing);
    if (body.ticket !== void 0) requireNoHoldOfSeries(this.#bodies);
    this.keys = this.#bodies.map(keyOf);
    this.#tree = new MerkleTree(this.keys.map((key) => key.bodyHash));
    const { bodyHash } = keyOf(body);
    for (const [key, signature2] of signatures) {
      wellFormed(body.signers.includes(key), `this draft needs no signature from the key ${key}`);
      const isSigned = authorises(proofBundle.genesis, key, this.#authorisation(signature2, 0), bodyHash);
      holds(isSigned, "bad-signature", `the key ${key} did not sign this body`);
    }
    Transaction.of(
      body,
      body.signers.map(() => this.#authorisation(BLANK_SIGNATURE, 0))
    );
    this.referenced = new ReferencedRecords(body, proofBundle);
    this.origin = originOf(body, this.referenced);
    wellFormed(
      body.ticket === void 0 || nameOfTicket(body.ticket) === nameOfTicket(this.#ticketUntil(body.ticket.deadlineMillis)),
      "its ticket is not the one that its terms and parties give"
    );
  }
  body;
  proofBundle;
  signatures;
  referenced;
  /** The party whose id the draft uses. */
  origin;
  /** The keys of all the bodies that a signature covers, earliest first. Without a deadline there is one. */
  keys;
  #bodies;
  #tree;
  /** Fetches the proof of everything that a body names, so that the other parties need no network. It signs nothing. */
  static async of(client, body, options) {
    const proofBundle = new ProofBundle(client.genesis);
    const cleared = holdsClearedBy(body);
    for (let start = 0; start < cleared.length; start += READS_AT_ONCE) {
      const some = cleared.slice(start, start + READS_AT_ONCE);
      const readings = await Promise.all(some.map((id) => client.hold(id, withOwnSignal(options))));
      for (const { proof } of readings) proofBundle.addRecord(proof);
      for (const id of some) proofBundle.hold(id);
    }
    for (; ; ) {
      try {
        return new _Draft(body, proofBundle, /* @__PURE__ */ new Map());
      } catch (error) {
        if (!(error instanceof UnprovenError)) throw error;
        const { type, id } = error.subject;
        const reading2 = type === "account" ? client.account(id, options) : client[type](id, options);
        proofBundle.addRecord((await reading2).proof);
      }
    }
  }
  /** Reads a draft file and checks every proof and signature, with no network. Throws ProofError or MalformedError. */
  static parse(genesis, text2) {
    const file = openFile(genesis, FORMAT, text2);
    const proofs = objectIn(file, "proofs");
    allowOnly(file, "format", "network", "body", "signatures", "proofs");
    allowOnly(proofs, "records", "handovers");
    const signatures = /* @__PURE__ */ new Map();
    for (const entry of objectsIn(file, "signatures")) {
      allowOnly(entry, "key", "signature");
      const key = toHex(fromHex(textIn(entry, "key")));
      const signature2 = fromBase64(textIn(entry, "signature"));
      wellFormed(signature2.length === 64 && !signatures.has(key), "a signature is broken, or is given twice");
      signatures.set(key, toHex(signature2));
    }
    const proofBundle = new ProofBundle(withCarried(genesis, proofs));
    for (const proof of textsIn(proofs, "records")) proofBundle.addRecord(fromBase64(proof));
    return new _Draft(decode(Body, fromBase64(textIn(file, "body"))), proofBundle, signatures);
  }
  /**
   * An unsigned draft of the same terms that can settle once, at any time up to the deadline, which may be ten hours
   * after it opens. It goes to `submitDraft`, `draftOutcome` and `cancelDraft`.
   */
  until(deadlineMillis) {
    return new _Draft({ ...this.body, ticket: this.#ticketUntil(BigInt(deadlineMillis)) }, this.proofBundle, /* @__PURE__ */ new Map());
  }
  /** The last ledger time at which it can run. */
  get closesMillis() {
    return windowOf(this.keys.at(-1).id, this.proofBundle.genesis.timing).closesMillis;
  }
  /** The keys that have yet to sign. */
  get missing() {
    return this.body.signers.filter((key) => !this.signatures.has(key));
  }
  /** Whether it clears a hold of which it has no proof, as a file of release 0.5 does. It cannot then be signed. */
  get lacksProofsOfHolds() {
    return holdsClearedBy(this.body).some((id) => this.referenced.termsAtHand(id) === void 0);
  }
  /** Show the signer `plainWords(draft)` first. */
  async signedBy(signer) {
    const key = signer.publicKey;
    wellFormed(this.body.signers.includes(key), `this draft needs no signature from the key ${key}`);
    wellFormed(
      !this.lacksProofsOfHolds,
      "it ends a hold without proving how much that holds, so it is not signed. Have it drafted again"
    );
    const [{ signature: signature2 }] = await authorise(this.proofBundle.genesis, this.#bodies, signer);
    return new _Draft(this.body, this.proofBundle, new Map([...this.signatures, [key, signature2]]));
  }
  /** The signed transaction that has one of the `keys`. Only a draft without a deadline needs none to be named. */
  transaction(key) {
    wellFormed(
      key !== void 0 || this.body.ticket === void 0,
      "no one transaction decides a draft with a deadline: give it to submitDraft"
    );
    const index = key === void 0 ? 0 : this.keys.findIndex((own) => isSameKey(own, key));
    wellFormed(index >= 0, "that key is none of this draft's");
    wellFormed(this.missing.length === 0, `it is not yet signed by ${this.missing.join(", ")}`);
    return Transaction.of(
      this.#bodies[index],
      this.body.signers.map((signer) => this.#authorisation(this.signatures.get(signer), index))
    );
  }
  /** The file to pass on, which the `granary` command and a gateway read too. */
  toFile() {
    const { genesis, recordProofs, seals } = this.proofBundle;
    const signatures = this.body.signers.flatMap((key) => {
      const signature2 = this.signatures.get(key);
      return signature2 === void 0 ? [] : { key, signature: toBase64(fromHex(signature2)) };
    });
    const body = toBase64(encode(Body, this.body));
    const proofs = { records: recordProofs.map(toBase64), ...handoversFor(genesis, seals) };
    return `${printJson({ format: FORMAT, network: genesis.network, body, signatures, proofs })}
`;
  }
  #authorisation(signature2, index) {
    return { signature: signature2, index, bodies: this.keys.length, path: this.#tree.path(index) };
  }
  #ticketUntil(deadlineMillis) {
    const { ticket: _, ...terms } = this.body;
    const parties = partiesOf(terms, this.referenced).map((party) => party.origin);
    return { terms: keyOf(terms).bodyHash, deadlineMillis, parties: parties.sort((one, other) => Number(one - other)) };
  }
};

// src/codec/instant.ts
var CYCLE_YEARS = 400n;
var CYCLE_MILLIS = 146097n * 86400000n;
function instant(timeMillis) {
  const millis = BigInt(timeMillis);
  const near = new Date(Number(millis % CYCLE_MILLIS)).toISOString();
  const year = BigInt(near.slice(0, 4)) + millis / CYCLE_MILLIS * CYCLE_YEARS;
  const sign2 = year < 0n ? "-" : year > 9999n ? "+" : "";
  const digits = (year < 0n ? -year : year).toString().padStart(4, "0");
  return sign2 + digits + near.slice(4).replace(".000Z", "Z");
}

// src/draft/operation-descriptions.ts
function sentenceOf(operation, referenced) {
  const account = (number) => `account ${number} at ${memberName(referenced.account(number).member, referenced)}`;
  const amount = (minorUnits, holder) => amountIn(holder, minorUnits, referenced);
  const warningAbout = (asset) => warning(asset, referenced.asset(asset).powers);
  switch (operation.type) {
    case "transfer": {
      const { from, to } = operation;
      return `Pay ${amount(operation.amount, from)} from ${account(from)} to ${account(to)}.`;
    }
    case "define-asset": {
      const { asset, goods, issuer, powers: powers2 = [] } = operation;
      return `Define ${asset} as ${goodsInWords(goods)}. Only ${account(issuer)} may issue and redeem it.${warning(asset, powers2)}`;
    }
    case "return": {
      const { from, to, payment, sequence } = operation;
      return `Return ${amount(operation.amount, from)} from ${account(from)} to ${account(to)}, of payment ${payment} (entry ${sequence}).`;
    }
    case "issue":
      return `Issue ${amount(operation.amount, operation.to)} to ${account(operation.to)}.`;
    case "redeem":
      return `Redeem ${amount(operation.amount, operation.from)} from ${account(operation.from)}.`;
    case "open-account": {
      const { account: number, asset, keys } = operation;
      return `Open ${account(number)} to hold ${asset}, under ${keysInWords(keys)}.${warningAbout(asset)}${openingMayMean(number, asset, referenced)}`;
    }
    case "set-status": {
      const which = account(operation.account);
      return { open: `Thaw ${which}.`, frozen: `Freeze ${which}.`, closed: `Close ${which}, for good.` }[operation.status];
    }
    case "rekey":
      return `Put ${account(operation.account)} under ${keysInWords(operation.keys)}, in place of its present keys. If it is frozen, its member's signature allows this.`;
    case "place-hold": {
      const { from, to, poster, releaser, expiresMillis } = operation;
      const expiry = expiresMillis === 0n ? "never expires" : `expires after ${instant(expiresMillis)}`;
      const held = `Hold ${amount(operation.amount, from)} in ${account(from)} for ${account(to)}.`;
      return `${held} It can be paid out by ${account(poster)} and released by ${account(releaser)}, and ${expiry}. The payee and the payer's member together can release it too.${warningAbout(referenced.account(from).asset)}`;
    }
    case "post-hold": {
      const { from, to } = referenced.terms(operation.hold);
      const paid = amount(operation.amount, from);
      return `Pay ${paid} from ${account(from)} to ${account(to)}, out of hold ${operation.hold}.`;
    }
    case "release-hold": {
      const terms = referenced.terms(operation.hold);
      const held = `the ${amount(terms.amount, terms.from)} held for ${account(terms.to)}`;
      return `Release to ${account(terms.from)} what is left of ${held} in hold ${operation.hold}.`;
    }
    case "clear": {
      const { house, positions } = operation;
      const lines = positions.map(({ account: number, amount: net, hold }) => {
        const what = net < 0n ? `pays ${amount(-net, house)}` : `gets ${amount(net, house)}`;
        if (hold === void 0) return `
     Account ${number} ${what}.`;
        const terms = referenced.termsAtHand(hold);
        const worth = terms === void 0 ? "AN UNPROVEN AMOUNT" : amount(terms.amount, house);
        return `
     Account ${number} ${what}, with hold ${hold} of ${worth}, which ends.`;
      });
      return `Clear these positions through ${account(house)}. Each hold ends, and gives back what it has not paid. From version 4 of the protocol on, if the transaction only clears and all its houses have the same keys, the house keeps what an account cannot be paid.${lines.join("")}`;
    }
    case "set-restricted":
      return operation.restricted ? `Require the issuer's consent to other members' new accounts in ${operation.asset}.` : `Let members open accounts in ${operation.asset} without the issuer's consent.`;
    case "set-member-consent": {
      const member = `${memberName(operation.member, referenced)} (member ${operation.member})`;
      return {
        unset: `Treat ${member} like any other member in ${operation.asset}.`,
        given: `Consent to any accounts in ${operation.asset} at ${member}.`,
        withdrawn: `Withdraw consent to all accounts in ${operation.asset} at ${member}. They can pay, but not be paid.`
      }[operation.consent];
    }
    case "set-account-consent":
      return operation.consent === "given" ? `Consent again to ${account(operation.account)} holding ${operation.asset}.` : `Withdraw consent to ${account(operation.account)} holding ${operation.asset}. It can pay, but not be paid.`;
    case "set-issuer-freeze":
      return `${operation.frozen ? "Freeze" : "Thaw"} ${account(operation.account)}, as the issuer of ${operation.asset}.`;
  }
}
function openingMayMean(number, asset, referenced) {
  const { issuer, powers: powers2 } = referenced.asset(asset);
  const mayChangeMember = referenced.epoch.numbering.isKeptForLaterMember(number);
  const mayNeedConsent = powers2.includes("consent") && (referenced.account(number).member !== memberOfAsset(asset) || mayChangeMember);
  const consent = ` A signature by the keys of account ${issuer}, the issuer, is its consent to this account.`;
  const member = " A member that is admitted later may get this number, and the account would then be at that member.";
  return (mayNeedConsent ? consent : "") + (mayChangeMember ? member : "");
}
function warning(asset, powers2) {
  const consent = ` The issuer of ${asset} decides who may open an account in it, and who may be paid.`;
  const freeze2 = ` The issuer of ${asset} may freeze any account in it, for as long as it likes, and no hold can then be paid out of that account or into it.`;
  return (powers2.includes("consent") ? consent : "") + (powers2.includes("freeze") ? freeze2 : "");
}
function goodsInWords(goods) {
  const what = goods.type === "currency" ? goods.name : `${goods.commodity}, grade ${goods.grade}, crop of ${goods.cropYear}, in ${goods.measure}`;
  return `${what}, counted to ${formatAmount(1n, goods.scale)}`;
}
function memberName(member, { epoch }) {
  return safeText(epoch.members[member]?.name ?? "");
}
function amountIn(account, minorUnits, referenced) {
  const { asset } = referenced.account(account);
  const plain = formatAmount(minorUnits, referenced.scale(asset));
  return `${plain.replace(/\d+/, (whole) => whole.replace(/\B(?=(\d{3})+$)/g, ","))} ${asset}`;
}
function keysInWords({ threshold, keys }) {
  return keys.length === 1 ? `the key ${keys[0]}` : `any ${threshold} of the keys ${keys.join(", ")}`;
}

// src/draft/draft-summary.ts
function plainWords(draft, yours = []) {
  const { body, referenced } = draft;
  const parties = partiesOf(body, referenced);
  const words2 = {
    reference: safeText(body.reference),
    memo: safeMemo(body.memo),
    operations: body.operations.map((operation) => sentenceOf(operation, referenced)),
    assets: [...referenced.provenAssets.values()].map(
      ({ id, goods }) => `${id} is ${goodsInWords(goods)}, issued by ${memberName(memberOfAsset(id), referenced)}.`
    ),
    signers: body.signers.map((key) => {
      const state = draft.missing.includes(key) ? "waiting:" : "signed: ";
      const names = parties.filter((party) => party.keys.keys.includes(key)).map((party) => party.name);
      return `${state} key ${key.slice(0, 16)} for ${names.join(" and ") || "nobody"}${yours.includes(key) ? " (yours)" : ""}`;
    }),
    window: windowInWords(draft),
    cautions: cautionsOn(draft, parties)
  };
  return { ...words2, text: layOut(headingOf(draft), words2) };
}
function headingOf({ body, origin }) {
  return body.ticket ? `Draft ${body.id} of ${origin.name}. It may run under another id, so ask for its outcome with this file.
Its ticket is ${nameOfTicket(body.ticket)}. Any other draft can settle as well as this one, even if it has the same id and terms.` : `Transaction ${body.id} of ${origin.name}`;
}
function windowInWords({ body, proofBundle, closesMillis }) {
  const { opensMillis } = windowOf(body.id, proofBundle.genesis.timing);
  if (body.ticket === void 0) {
    return `It can run from ${instant(opensMillis)} to ${instant(closesMillis)}, and at no other time.`;
  }
  const time = (millis) => instant(millis).replace(/^(.*)T(.{8}).*$/, "$2 UTC on $1");
  const earliestMillis = closesMillis - DAY_MILLIS;
  const callingOff = proofBundle.epoch.version >= 4 || earliestMillis <= (proofBundle.oldestMillis ?? 0) ? "Until it settles, any party that signs it can call it off." : `From ${time(earliestMillis)} until it settles, any party that signs it can call it off. BEFORE THEN NOBODY CAN, until the ledger runs version 4 of the protocol.`;
  return `Its deadline is ${time(closesMillis)}. Once all have signed, whoever has this file can settle it, once, at any moment from ${time(opensMillis)} until then. ${callingOff}`;
}
function cautionsOn({ body, proofBundle, lacksProofsOfHolds }, parties) {
  const cautions = [
    ...lacksProofsOfHolds ? ["WARNING: it ends a hold without proving how much that holds, so it cannot be signed."] : [],
    ...body.signers.filter((key) => body.ticket !== void 0 && !parties.some(({ keys }) => keys.keys.includes(key))).map(
      (key) => `WARNING: the key ${key.slice(0, 16)} is no party's by its proofs, so whoever signs with it may be unable to call this off.`
    ),
    ...parties.filter(({ keys }) => keys.keys.filter((key) => body.signers.includes(key)).length < keys.threshold).map(({ name }) => `WARNING: by its proofs, these keys cannot sign for ${name}. If it is yours now, they can.`)
  ];
  if (proofBundle.oldestMillis !== void 0) {
    const proven = instant(proofBundle.oldestMillis);
    cautions.push(`Keys are as proven at ${proven} or later. Yours signs for every account above that it controls.`);
  }
  if (isHistoric(proofBundle.genesis, proofBundle.seals)) {
    cautions.push(
      "WARNING: its proofs are of an epoch that has ended, whose keys could have forged them. If in doubt, have it drafted again."
    );
  }
  return cautions;
}
function layOut(heading, words2) {
  const section = (title, items) => items.length === 0 ? [] : ["", title, ...items.map((item) => `  ${item}`)];
  const fenced = (text2) => (text2.match(/.{1,64}/gu) ?? []).map((line) => `| ${line}`);
  const steps = words2.operations.map((sentence, step) => `${step + 1}. ${sentence}`);
  return [
    heading,
    ...section("Its reference, which every party's statement will show:", fenced(words2.reference)),
    ...section("Its drafter's memo, which changes nothing:", fenced(words2.memo)),
    ...section(steps.length === 1 ? "It does this:" : "It does all of this, or none of it:", steps),
    ...section("Where:", words2.assets),
    ...section("Signatures:", words2.signers),
    "",
    words2.window,
    ...words2.cautions
  ].join("\n");
}

// src/proof/receipt.ts
var Outcome = oneOf(
  "outcome",
  0,
  [
    "settled",
    "insufficient-funds",
    "bad-amount",
    "unknown-account",
    "same-account",
    "overflow",
    "missing-signer",
    "conflict",
    "wrong-key",
    "unknown-origin",
    "wrong-asset",
    "unknown-asset",
    "not-issuer",
    "account-frozen",
    "account-closed",
    "account-in-use",
    "already-exists",
    "not-permitted",
    "unknown-hold",
    "hold-spent",
    "hold-expired",
    "register-full",
    "not-claimant",
    "key-taken",
    "no-consent",
    "frozen-by-issuer",
    "over-limit",
    "ticket-used",
    "bad-ticket",
    "tickets-full",
    "unproven-payment",
    "over-returned",
    "payment-too-old",
    "unbalanced",
    "wrong-hold"
  ],
  { "ticket-used": 27 }
);
var LEAVE_THE_ID_UNUSED = [
  "conflict",
  "wrong-key",
  "unknown-origin",
  "not-claimant",
  "key-taken"
];
function usesId(outcome) {
  return !LEAVE_THE_ID_UNUSED.includes(outcome);
}
function usesTicket(outcome) {
  return ![...LEAVE_THE_ID_UNUSED, "ticket-used", "bad-ticket", "tickets-full"].includes(outcome);
}
var PlainResult = struct({ key: TransactionKey, outcome: Outcome });
var ResultWords = struct({ origin: i64, high: i64, low: i64, bodyHash: hash, code: u8 });
var HAS_STEP = 128;
var NUMBER_BITS = 2n ** 53n - 1n;
var VARIANT_BITS = 3n << 62n;
var Result = converted(
  ResultWords,
  (words2) => {
    if (words2.code < HAS_STEP) return decode(PlainResult, encode(ResultWords, words2));
    const { origin, high, low, bodyHash, code } = words2;
    const plain = {
      origin: (origin >> 53n & 1n) << 62n | origin & NUMBER_BITS,
      high: high & ~0xf000n | 0x7000n,
      low: BigInt.asIntN(64, low & ~VARIANT_BITS | 1n << 63n),
      bodyHash,
      code: code - HAS_STEP
    };
    const step = Number((high & 0xf000n) >> 10n | low >> 62n & 3n);
    wellFormed(step < 32 && plain.code > 0, "no transaction has that step");
    return {
      ...decode(PlainResult, encode(ResultWords, plain)),
      refusedStep: { step, party: Number(origin >> 54n & 1023n) }
    };
  },
  (result) => {
    const words2 = decode(ResultWords, encode(PlainResult, result));
    if (result.refusedStep === void 0) return words2;
    const { origin, high, low, bodyHash, code } = words2;
    const [step, party] = [BigInt(result.refusedStep.step), BigInt(result.refusedStep.party)];
    return {
      origin: BigInt.asIntN(64, party << 54n | origin >> 62n << 53n | origin & NUMBER_BITS),
      high: high & ~0xf000n | step << 10n & 0xf000n,
      low: BigInt.asIntN(64, low & ~VARIANT_BITS | step << 62n),
      bodyHash,
      code: code + HAS_STEP
    };
  }
);
var ProvenResult = struct({ result: Result, position: i32, path: Path });
var Receipt = struct({ proven: ProvenResult, block: ProvenBlock, seal: Seal });
function checkReceipt(genesis, key, receipt, trail) {
  const { proven, block, seal, displacement } = receipt;
  checkSeal(genesis, seal, trail);
  checkBlock(genesis, seal, block);
  trail?.(`block ${block.record.height} is in the history under that state`);
  const root = rootFrom(proven.path, hashOf("leaf", Result, proven.result), proven.position, block.record.results);
  holds(root === block.record.resultsRoot, "bad-proof");
  const { opensMillis } = windowOf(proven.result.key.id, genesis.timing);
  holds(!isAnachronism(genesis, opensMillis, block.record.timeMillis), "bad-proof");
  trail?.(`the result is at position ${proven.position} of that block`);
  const { key: shown, outcome } = proven.result;
  const wrongSubject = "the result is that of another transaction";
  if (displacement === void 0) {
    holds(isSameKey(shown, key), "wrong-subject", wrongSubject);
    trail?.("it is the result of this very transaction");
    return outcome;
  }
  const isOfRival = shown.origin === key.origin && shown.id === key.id && shown.bodyHash !== key.bodyHash && usesId(outcome) && seal.attestation.timeMillis > windowOf(key.id, genesis.timing).closesMillis;
  holds(isOfRival, "wrong-subject", wrongSubject);
  trail?.("another transaction used this id, whose window has closed");
  const epoch = genesis.epochAt(epochOf(seal));
  checkQuorum(epoch.execution, epoch.bytesToSign("displacement", TransactionKey, key), displacement);
  trail?.(`${displacement.length} executors signed that this transaction has no result of its own`);
  return "conflict";
}
function checkExpiry(genesis, key, executors, epoch = genesis.epoch) {
  checkQuorum(epoch.execution, epoch.bytesToSign("absence", TransactionKey, key), executors);
}

// src/draft/settling.ts
function draftOutcome(client, draft, options) {
  return within(options, async (signal) => provenOf(await lookUp(client, draft, { ...options, signal })));
}
async function submitDraft(client, draft, options) {
  const first = draft.transaction(draft.keys[0]);
  if (draft.body.ticket === void 0) return decidedBy(await client.submit(first, options));
  const { timing } = client.genesis;
  return sendWhileOpen(client, draft, options, async (ledgerMillis) => {
    const due = draft.keys.findLast(
      ({ id }) => windowOf(id, timing).closesMillis - timing.idWindowMillis <= ledgerMillis
    );
    return due === void 0 ? first : draft.transaction(due);
  });
}
async function cancelDraft(client, draft, by, options) {
  const { ticket } = draft.body;
  wellFormed(ticket !== void 0, "only a draft with a deadline can be called off");
  return sendWhileOpen(
    client,
    draft,
    options,
    (ledgerMillis) => sign(
      client.genesis,
      { origin: by.origin, operations: [], ticket, id: newTransactionId(ledgerMillis) },
      ...by.signers
    )
  );
}
function sendWhileOpen(client, draft, given, dueAt) {
  return within(given, async (signal) => {
    const options = { ...given, signal };
    let ledgerMillis = 0;
    let found = await lookUp(client, draft, options);
    while (found.status === "open" || found.status === "said-open") {
      ledgerMillis = Math.max(ledgerMillis, found.timeMillis);
      if (ledgerMillis > draft.closesMillis) return search(client, draft, options);
      const answer = await client.submit(await dueAt(ledgerMillis), options);
      if ("cause" in answer) return decidedBy(answer);
      if (hasUsedTicket(answer)) return isOf(draft, answer.key) ? answer : { status: "cancelled", by: answer.key };
      found = await lookUp(client, draft, options);
      if (answer.status === "refused") return provenOf(found, answer.outcome);
      ledgerMillis = windowOf(answer.key.id, client.genesis.timing).closesMillis + 1;
    }
    return found;
  });
}
function provenOf(found, obstacle) {
  if (found.status !== "said-open") return found.status === "open" && obstacle ? { ...found, obstacle } : found;
  const refusal = obstacle ? `this try was refused as ${obstacle}, and ` : "";
  const cause = new NoAnswerError(`${refusal}the gateway says that the draft is open, but shows this token no proof`);
  return { status: "unknown", cause };
}
async function lookUp(client, draft, options) {
  const { ticket } = draft.body;
  if (ticket === void 0) return decidedBy(await client.outcome(draft.keys[0], options));
  try {
    const read = await client.ticket(nameOfTicket(ticket), options).catch(unlessSaidUnused);
    if (read?.value !== void 0) {
      const { user } = read.value;
      return isOf(draft, user) ? decidedBy(await client.outcome(user, options)) : { status: "cancelled", by: user };
    }
    const { height, timeMillis } = read ?? await client.book(draft.origin.member, options);
    if (timeMillis > draft.closesMillis) return await search(client, draft, options);
    return read === void 0 ? { status: "said-open", timeMillis } : { status: "open", height, timeMillis };
  } catch (cause) {
    return { status: "unknown", cause: cause instanceof Error ? cause : new Error(String(cause)) };
  }
}
function unlessSaidUnused(error) {
  if (!(error instanceof NoAnswerError && error.problem?.status === 404)) throw error;
}
async function search(client, draft, options) {
  const found = new AbortController();
  const signal = AbortSignal.any([found.signal, ...options.signal ? [options.signal] : []]);
  const answers = await Promise.all(
    draft.keys.map(async (key) => {
      const answer = await client.outcome(key, withOwnSignal({ ...options, signal }));
      if (hasUsedTicket(answer)) found.abort();
      return answer;
    })
  );
  const deciding = answers.find(hasUsedTicket) ?? answers.find((answer) => "cause" in answer);
  return deciding === void 0 ? { status: "expired" } : decidedBy(deciding);
}
function isOf(draft, key) {
  return draft.keys.some((own) => isSameKey(own, key));
}
function hasUsedTicket(answer) {
  return answer.status === "settled" || answer.status === "refused" && usesTicket(answer.outcome);
}
function decidedBy(answer) {
  return answer.status === "invalid" ? { status: "unknown", cause: answer.cause } : answer;
}

// src/files/file-kind.ts
var FORMAT2 = /^granary-(receipt|payment|statement|draft|evidence)-\d+$/;
function fileKindOf(text2) {
  if (isStatementCsv(text2)) return "statement";
  let fields3;
  try {
    fields3 = JSON.parse(text2);
  } catch {
    return "other";
  }
  if (typeof fields3?.format === "string") return FORMAT2.exec(fields3.format)?.[1] ?? "other";
  return fields3?.protocol_version === void 0 ? "other" : "genesis";
}
function isStatementCsv(text2) {
  return /^\uFEFF?row,/.test(text2);
}

// src/ledger/entry.ts
var Kind2 = oneOf("kind of entry", 0, [
  "transfer",
  "issue",
  "redeem",
  "hold",
  "post",
  "release",
  "expiry",
  "open",
  "freeze",
  "thaw",
  "close",
  "rekey",
  "issuer-freeze",
  "issuer-thaw",
  "consent-withdrawn",
  "consent-given",
  "return",
  "clearing"
]);
var Entry = struct({
  previous: hash,
  account: i64,
  member: u16,
  sequence: count,
  height: count,
  timeMillis: count,
  position: i32,
  transaction: TransactionKey,
  step: u8,
  kind: Kind2,
  counterparty: i64,
  amount: i64,
  heldAmount: i64,
  balance: i64,
  held: i64,
  reference: Reference
});
function linkOf({ kind, reference }) {
  return kind === "return" ? { returns: reference.replace(/ .*/s, "") } : {};
}
function entryHash(entry) {
  return hashOf("entry", Entry, entry);
}

// src/proof/feed.ts
var PAGE_ENTRIES = 1024;
var ProvenEntry = struct({ entry: Entry, index: i32, path: Path });
var BlockEntries = struct({
  block: ProvenBlock,
  entries: checked(list(u16, ProvenEntry), (entries) => entries.length > 0, "a block is shown without entries")
});
var FeedProof = struct({
  member: u16,
  cursor: checked(count, (cursor) => cursor >= 0, "a cursor is not negative"),
  blocks: list(u16, BlockEntries),
  book: RecordProof
});
function checkFeed(genesis, member, cursor, proof) {
  holds(proof.member === member && proof.cursor === cursor, "wrong-subject", "it is another page of a feed");
  const length = checkRecord(genesis, { type: "book", member }, proof.book)?.entries ?? 0;
  const entries = proof.blocks.flatMap(
    (proven) => checkEntries(genesis, proof.book.seal, proven.block, proven.entries)
  );
  const areInSequence = entries.every((entry, at) => entry.member === member && entry.sequence === cursor + at);
  holds(areInSequence, "false-entries");
  holds(entries.length === Math.min(PAGE_ENTRIES, Math.max(0, length - cursor)), "withheld-entries");
  const nextCursor = cursor + entries.length;
  return { entries, nextCursor, hasMore: nextCursor < length };
}
function checkEntries(genesis, seal, block, proven) {
  checkBlock(genesis, seal, block);
  return proven.map(({ entry, index, path }) => {
    holds(rootFrom(path, entryHash(entry), index, block.record.entries) === block.record.entriesRoot, "bad-proof");
    holds(!isAnachronism(genesis, entry.timeMillis, block.record.timeMillis), "bad-proof");
    return entry;
  });
}

// src/proof/statement.ts
var EntryProof = struct({ proven: ProvenEntry, block: ProvenBlock, seal: Seal });
var StatementProof = checked(
  struct({
    fromMillis: count,
    toMillis: count,
    account: RecordProof,
    asset: RecordProof,
    // From the last entry before the period, or else the account's first, to the last in the period.
    chain: list(i32, Entry),
    later: optional(EntryProof)
  }),
  ({ fromMillis, toMillis }) => fromMillis >= 0 && fromMillis <= toMillis,
  "the period ends before it begins"
);
function checkStatement(genesis, proof, trail) {
  const { fromMillis, toMillis, chain: chain2 } = proof;
  const account = provenAccount(genesis, proof.account, trail);
  const scale2 = provenScale(genesis, account.asset, proof.asset);
  trail?.(`account ${account.number} is in that state`);
  const later = checkEnd(genesis, account, proof);
  trail?.(later ? "the account's next entry lies after the period" : "the account has had no entry since the period");
  checkChain(proof, later?.previous ?? account.entries);
  checkDates(genesis, proof);
  trail?.("the entries form an unbroken chain from there back to before the period");
  const entries = chain2.filter((entry) => entry.timeMillis >= fromMillis);
  const { balance, held } = chain2.at(-1) ?? (later ? before(later) : account);
  const closing = { balance, held };
  return { account, scale: scale2, fromMillis, toMillis, opening: entries[0] ? before(entries[0]) : closing, entries, closing };
}
function sealsOf({ account, asset, later }) {
  return [account.seal, asset.seal, ...later ? [later.seal] : []];
}
function checkDates(genesis, { account, chain: chain2, later }) {
  const { timeMillis } = (later ?? account).seal.attestation;
  holds(!chain2.some((entry) => isAnachronism(genesis, entry.timeMillis, timeMillis)), "false-entries");
}
function provenScale(genesis, id, proof) {
  const asset = checkRecord(genesis, { type: "asset", id }, proof);
  wellFormed(asset !== void 0, "the asset is not the account's");
  return asset.goods.scale;
}
function checkEnd(genesis, account, { later, toMillis, account: proof }) {
  if (later === void 0) {
    holds(proof.seal.attestation.timeMillis >= toMillis - 1, "withheld-entries");
    return void 0;
  }
  const { entry } = later.proven;
  holds(entry.account === account.number && entry.timeMillis >= toMillis, "bad-proof");
  checkSeal(genesis, later.seal);
  checkEntries(genesis, later.seal, later.block, [later.proven]);
  return entry;
}
function checkChain({ chain: chain2, fromMillis, toMillis }, head) {
  const start = chain2.reduceRight((expected, entry, at) => {
    const belongs = entry.timeMillis < toMillis && (at === 0 || entry.timeMillis >= fromMillis);
    holds(belongs && entryHash(entry) === expected, "false-entries");
    return entry.previous;
  }, head);
  holds(start === ZERO_HASH || chain2[0] !== void 0 && chain2[0].timeMillis < fromMillis, "withheld-entries");
}
function before(entry) {
  return { balance: entry.balance - entry.amount, held: entry.held - entry.heldAmount };
}

// src/files/payment-file.ts
var FORMAT3 = "granary-payment-2";
var PaymentProof = struct({
  // The account's entry before the transaction, if it has one, and then the transaction's own.
  chain: list(i32, Entry),
  // The account's next entry. Without one, the account's own head must be the transaction's last entry.
  later: optional(EntryProof),
  account: RecordProof,
  asset: RecordProof
});
function verifyPaymentFile(known, text2) {
  return find((trail) => {
    const shown = openFile(known, FORMAT3, text2);
    const genesis = withCarried(known, objectIn(shown, "proof"));
    const bytes2 = fromHex(textIn(objectIn(shown, "proof"), "payment"));
    const payment = checkPayment(genesis, bytes2, trail);
    checkShown(shown, fields(genesis, payment, bytes2));
    trail("every field of the file says what the proof shows");
    return { value: payment, genesis, seals: sealsOfPayment(bytes2) };
  });
}
function writePaymentFile(genesis, proof) {
  return `${printJson(fields(genesis, checkPayment(genesis, proof), proof))}
`;
}
function sealsOfPayment(proof) {
  return sealsOf(decode(PaymentProof, proof));
}
function checkPayment(genesis, bytes2, trail) {
  const proof = decode(PaymentProof, bytes2);
  const account = provenAccount(genesis, proof.account, trail);
  const scale2 = provenScale(genesis, account.asset, proof.asset);
  trail?.(`account ${account.number} holds ${account.asset}`);
  if (proof.later !== void 0) {
    checkSeal(genesis, proof.later.seal);
    checkEntries(genesis, proof.later.seal, proof.later.block, [proof.later.proven]);
  }
  const later = proof.later?.proven.entry;
  const start = proof.chain.reduceRight((head, entry) => {
    holds(entry.account === account.number && entryHash(entry) === head, "bad-proof");
    return entry.previous;
  }, later?.previous ?? account.entries);
  checkDates(genesis, proof);
  trail?.("the entries are an unbroken part of that account's chain");
  const last = proof.chain.at(-1);
  wellFormed(last !== void 0 && last.kind !== "expiry", "it shows no entry of a transaction");
  const isOwn = (entry) => isSameKey(entry.transaction, last.transaction) && entry.kind !== "expiry";
  wellFormed(proof.chain.slice(1).every(isOwn), "an entry is of another transaction");
  const entries = proof.chain.filter(isOwn);
  holds((start === ZERO_HASH || entries.length < proof.chain.length) && !(later && isOwn(later)), "withheld-entries");
  trail?.("they are all the entries that one transaction made there");
  const { height } = proof.account.seal.attestation;
  return { id: last.transaction.id, reference: last.reference, account, height, scale: scale2, entries };
}
function fields(genesis, { id, reference, account, scale: scale2, entries }, proof) {
  return {
    format: FORMAT3,
    network: genesis.network,
    id,
    outcome: "settled",
    account: account.number,
    asset: account.asset,
    reference,
    entries: entries.map((entry) => ({
      ...linkOf(entry),
      kind: entry.kind,
      counterparty: entry.counterparty,
      amount: formatAmount(entry.amount, scale2),
      held_amount: formatAmount(entry.heldAmount, scale2),
      origin: String(entry.transaction.origin),
      height: BigInt(entry.height),
      position: BigInt(entry.position),
      time: instant(entry.timeMillis)
    })),
    proof: { payment: toHex(proof), ...handoversFor(genesis, sealsOfPayment(proof)) }
  };
}

// src/ledger/refused-step.ts
function refusalPlace({ step, party }, operations) {
  const operation = operations[step];
  const found = operation && accountsOf(operation)[party];
  if (found === void 0) return { step };
  return typeof found === "bigint" ? { step, account: found } : { step, role: found };
}
function accountsOf(operation) {
  switch (operation.type) {
    case "transfer":
    case "return":
      return [operation.from, operation.to];
    case "define-asset":
      return [operation.issuer];
    case "issue":
      return [operation.to, "issuer"];
    case "redeem":
      return [operation.from, "issuer"];
    case "open-account":
    case "set-status":
    case "rekey":
      return [operation.account];
    case "place-hold":
      return [operation.from, operation.to, operation.poster, operation.releaser];
    case "post-hold":
    case "release-hold":
      return ["payer", "payee", "poster", "releaser"];
    case "set-restricted":
    case "set-member-consent":
      return ["issuer"];
    case "set-account-consent":
    case "set-issuer-freeze":
      return [operation.account, "issuer"];
    case "clear":
      return [operation.house, ...operation.positions.map(({ account }) => account)];
  }
}

// src/files/operation-fields.ts
function operationFields(operation) {
  switch (operation.type) {
    case "define-asset": {
      const { goods, powers: powers2 = [], ...rest2 } = operation;
      return { ...rest2, ...goodsFields(goods), ...powers2.length > 0 && { powers: [...powers2] } };
    }
    case "open-account":
    case "rekey":
      return { ...operation, keys: operation.keys.keys, threshold: BigInt(operation.keys.threshold) };
    case "place-hold": {
      const { expiresMillis, ...rest2 } = operation;
      return expiresMillis === 0n ? rest2 : { ...rest2, expires: instant(expiresMillis) };
    }
    case "return": {
      const { evidence: _, ...rest2 } = operation;
      return rest2;
    }
    case "clear":
      return { ...operation, positions: operation.positions.map((position) => ({ ...position })) };
    case "transfer":
    case "issue":
    case "redeem":
    case "set-status":
    case "post-hold":
    case "release-hold":
    case "set-restricted":
    case "set-member-consent":
    case "set-account-consent":
    case "set-issuer-freeze":
      return operation;
  }
}
function goodsFields(goods) {
  const scale2 = BigInt(goods.scale);
  if (goods.type === "currency") return { currency: goods.name, scale: scale2 };
  const { commodity, grade, measure } = goods;
  return { commodity, grade, crop_year: BigInt(goods.cropYear), measure, scale: scale2 };
}

// src/files/receipt-file.ts
var FORMAT4 = "granary-receipt-2";
function verifyReceiptFile(known, text2) {
  return find((trail) => {
    const shown = openFile(known, FORMAT4, text2);
    const genesis = withCarried(known, objectIn(shown, "proof"));
    const proof = (name) => fromHex(textIn(objectIn(shown, "proof"), name));
    const transaction = Transaction.parse(proof("transaction"));
    const receipt = {
      proven: decode(ProvenResult, proof("result")),
      block: decode(ProvenBlock, proof("block")),
      seal: decode(Seal, proof("seal")),
      ..."displacement" in objectIn(shown, "proof") && { displacement: decode(Signatures, proof("displacement")) }
    };
    const outcome = checkReceipt(genesis, transaction.key, receipt, trail);
    transaction.verify(genesis);
    trail("every signer of the transaction signed it");
    checkShown(shown, fields2(genesis, transaction, receipt));
    trail("every field of the file says what the proof shows");
    const { height, timeMillis } = receipt.block.record;
    const value = {
      transaction,
      outcome,
      ...placeIn(receipt, transaction),
      ...cautionOn(outcome, transaction.key.origin),
      height,
      position: receipt.proven.position,
      timeMillis,
      receipt
    };
    return { value, genesis, seals: [receipt.seal] };
  });
}
function writeReceiptFile(genesis, transaction, receipt) {
  return `${printJson(fields2(genesis, transaction, receipt))}
`;
}
function cautionOn(outcome, origin) {
  const notOfTheId = (why) => ({
    caution: `This is not the outcome of the id. ${why}. The payment with this id may have gone through.`
  });
  switch (outcome) {
    case "settled":
      return {};
    case "ticket-used":
    case "bad-ticket":
    case "tickets-full":
      return { caution: "This is not the outcome of the draft. Another of its bodies may have gone through." };
    case "conflict":
      return notOfTheId("Another body had used the id");
    case "key-taken":
      return notOfTheId("Another transaction had used its payment key");
    case "not-claimant":
      return notOfTheId("Its claim was not signed by its member, so anybody could have made it");
    case "wrong-key":
    case "unknown-origin":
      return notOfTheId("This body was not signed for its origin, so anybody could have made it");
    default:
      return {
        caution: `This is the outcome of the id under origin ${origin} only. The same payment may have gone through under another origin. Check that the origin and the body hash are those of your payment.`
      };
  }
}
function placeIn({ proven, displacement }, { body }) {
  const { refusedStep } = proven.result;
  return displacement === void 0 && refusedStep ? refusalPlace(refusedStep, body.operations) : void 0;
}
function fields2(genesis, transaction, receipt) {
  const { proven, block, seal, displacement } = receipt;
  const { key } = transaction;
  const isOwn = displacement === void 0;
  const place = placeIn(receipt, transaction);
  const outcome = isOwn ? proven.result.outcome : "conflict";
  return {
    format: FORMAT4,
    network: genesis.network,
    id: key.id,
    origin: key.origin,
    outcome: outcome === "settled" ? outcome : `refused:${outcome}`,
    ...place && { ...place, step: BigInt(place.step) },
    ...cautionOn(outcome, key.origin),
    height: BigInt(block.record.height),
    position: BigInt(proven.position),
    time: instant(block.record.timeMillis),
    operations: transaction.body.operations.map(operationFields),
    reference: transaction.body.reference,
    body_hash: key.bodyHash,
    signers: transaction.body.signers,
    ...isOwn ? {} : { id_used_by: proven.result.key.bodyHash },
    sealed_height: BigInt(seal.attestation.height),
    state_root: seal.attestation.stateRoot,
    proof: {
      transaction: toHex(transaction.bytes),
      result: toHex(encode(ProvenResult, proven)),
      block: toHex(encode(ProvenBlock, block)),
      seal: toHex(encode(Seal, seal)),
      ...displacement && { displacement: toHex(encode(Signatures, displacement)) },
      ...handoversFor(genesis, [seal])
    }
  };
}

// src/files/statement-file.ts
var FORMAT5 = "granary-statement-1";
var CSV_HEADER = "row,account,asset,time,sequence,kind,counterparty,amount,held_amount,balance,held,height,position,origin,id,body_hash,step,reference,proof";
var COLUMNS = CSV_HEADER.split(",");
var HANDOVER_ROW = `handover${",".repeat(COLUMNS.length - 1)}0x`;
function verifyStatementFile(known, text2) {
  return find((trail) => {
    const lines = isStatementCsv(text2) ? linesOf(text2).filter((line) => !line.startsWith(HANDOVER_ROW)) : void 0;
    const shown = lines ?? openFile(known, FORMAT5, text2);
    const genesis = Array.isArray(shown) ? known.withHandovers(handoversInCsv(text2)) : withCarried(known, objectIn(shown, "proof"));
    const proof = Array.isArray(shown) ? proofInCsv(shown) : proofInJson(shown);
    const statement = checkStatement(genesis, proof, trail);
    if (Array.isArray(shown)) checkCsv(shown, csvLines(statement, proof));
    else checkShown(shown, jsonFields(genesis, statement, proof));
    trail("every field of the file says what the proof shows");
    return { value: { ...statement, height: proof.account.seal.attestation.height }, genesis, seals: sealsOf(proof) };
  });
}
function writeStatementFile(genesis, proof, format) {
  const decoded = decode(StatementProof, proof);
  const statement = checkStatement(genesis, decoded);
  return format === "csv" ? `${[...csvLines(statement, decoded), ...handoverRows(genesis, decoded)].join("\r\n")}\r
` : `${printJson(jsonFields(genesis, statement, decoded))}
`;
}
function linesOf(text2) {
  return text2.trim().split(/\r\n|\r|\n/);
}
function handoverRows(genesis, proof) {
  const cells = handoversFor(genesis, sealsOf(proof)).handovers?.join("").match(/.{1,32000}/g);
  return (cells ?? []).map((digits) => HANDOVER_ROW + digits);
}
function handoversInCsv(text2) {
  const cells = linesOf(text2).flatMap((line) => line.startsWith(HANDOVER_ROW) ? line.slice(HANDOVER_ROW.length) : []);
  return decode(rest(Handover), fromHex(cells.join(""))).map((handover) => toHex(encode(Handover, handover)));
}
function proofInJson(file) {
  return decode(StatementProof, fromHex(textIn(objectIn(file, "proof"), "statement")));
}
function jsonFields(genesis, statement, proof) {
  const { account, scale: scale2 } = statement;
  return {
    format: FORMAT5,
    network: genesis.network,
    account: account.number,
    member: BigInt(account.member),
    asset: account.asset,
    scale: BigInt(scale2),
    from: instant(statement.fromMillis),
    to: instant(statement.toMillis),
    sealed_height: BigInt(proof.account.seal.attestation.height),
    opening: positionFields(statement.opening, scale2),
    closing: positionFields(statement.closing, scale2),
    entries: statement.entries.map((entry) => entryFields(entry, scale2)),
    proof: { statement: toHex(encode(StatementProof, proof)), ...handoversFor(genesis, sealsOf(proof)) }
  };
}
function proofInCsv(lines) {
  const cells = lines.slice(1).map((line) => line.slice(line.lastIndexOf(",") + 1)).filter((cell) => cell !== "");
  const read = (layout, cell = "") => {
    wellFormed(cell.startsWith("0x"), "a proof is missing, or does not begin with 0x");
    return decode(layout, fromHex(cell.slice(2)));
  };
  return { ...read(StatementProof, cells.pop()), chain: cells.map((cell) => read(Entry, cell)) };
}
function csvLines(statement, proof) {
  const { account, scale: scale2, entries } = statement;
  const cell = (layout, value) => `0x${toHex(encode(layout, value))}`;
  const line = (row, fields3) => {
    const all = { row, account: account.number, asset: account.asset, ...fields3 };
    return COLUMNS.map((column) => all[column] ?? "").join(",");
  };
  const boundary = (millis, position) => ({
    time: instant(millis),
    ...positionFields(position, scale2)
  });
  const earlier = proof.chain.length > entries.length ? proof.chain[0] : void 0;
  return [
    CSV_HEADER,
    line("opening", {
      ...boundary(statement.fromMillis, statement.opening),
      proof: earlier ? cell(Entry, earlier) : ""
    }),
    ...entries.map(
      (entry) => line("entry", { ...entryFields(entry, scale2), reference: csvCell(entry.reference), proof: cell(Entry, entry) })
    ),
    line("closing", {
      ...boundary(statement.toMillis, statement.closing),
      proof: cell(StatementProof, { ...proof, chain: [] })
    })
  ];
}
function csvCell(text2) {
  const inert = text2.replace(/(^|;)(?=[ "]*[-=+@'－＝＋＠])/g, "$1'");
  return /[,"]/.test(inert) ? `"${inert.replaceAll('"', '""')}"` : inert;
}
function cellsOf(line) {
  const cells = line.split(",");
  const at = COLUMNS.indexOf("reference");
  return cells.length <= COLUMNS.length ? cells : [...cells.slice(0, at), cells.slice(at, -1).join(","), ...cells.slice(-1)];
}
function checkCsv(shown, proven) {
  const row = (line = "") => Object.fromEntries(cellsOf(line).map((cell, at) => [COLUMNS[at] ?? at + 1, cell]));
  holds(shown.length === proven.length, "misreported", "its rows are not those that the proof shows");
  shown.forEach((line, at) => {
    if (line !== proven[at]) checkShown(row(line), row(proven[at]), `line ${at + 1}`);
  });
}
function positionFields({ balance, held }, scale2) {
  return { balance: formatAmount(balance, scale2), held: formatAmount(held, scale2) };
}
function entryFields(entry, scale2) {
  return {
    time: instant(entry.timeMillis),
    sequence: BigInt(entry.sequence),
    kind: entry.kind,
    counterparty: entry.counterparty === -1n ? null : entry.counterparty,
    amount: formatAmount(entry.amount, scale2),
    held_amount: formatAmount(entry.heldAmount, scale2),
    ...positionFields(entry, scale2),
    height: BigInt(entry.height),
    position: entry.position === -1 ? null : BigInt(entry.position),
    origin: entry.transaction.origin.toString(),
    id: entry.transaction.id,
    body_hash: entry.transaction.bodyHash,
    step: BigInt(entry.step),
    reference: entry.reference,
    ...linkOf(entry)
  };
}

// src/proof/list.ts
var PAGE_RECORDS = 1024;
var PAGE_STRETCHES = 64;
var LOWEST_HOLD = "0.00000000-0000-7000-8000-000000000000.0";
var Selection = union("kind of list", 1, {
  accounts: struct({ member: u16 }),
  holders: struct({ asset: AssetId }),
  holds: struct({ account: i64, asPayer: flag, asPayee: flag }),
  "holders-among": struct({ asset: AssetId, accounts: list(u16, i64) })
});
var CLAIM = {
  selection: Selection,
  from: RecordKey,
  limit: u16,
  floorHeight: count,
  keys: list(u16, RecordKey),
  next: optional(RecordKey)
};
var ListClaim = struct(CLAIM);
var AttestedKeys = struct({ ...CLAIM, executors: Signatures });
var ListProof = checked(
  struct({
    stretches: list(u8, AttestedKeys),
    leaves: list(u16, struct({ slot: i32, leaf: RegisterLeaf })),
    path: MultiPath,
    seal: Seal
  }),
  ({ stretches, leaves }) => stretches.length > 0 && stretches.length <= PAGE_STRETCHES && leaves.length <= PAGE_RECORDS,
  "a page of a list is empty or too long"
);
function firstKey(selection, cursor) {
  encode(Selection, selection);
  wellFormed(selection.type === "holds" || /^\d{1,18}$/.test(cursor ?? "0"), "the cursor is no account's number");
  const key = selection.type === "holds" ? { type: "hold", id: cursor ?? LOWEST_HOLD } : { type: "account", number: BigInt(cursor ?? 0) };
  encode(RecordKey, key);
  return key;
}
function checkList(genesis, selection, cursor, proof) {
  const { stretches, seal } = proof;
  checkSeal(genesis, seal);
  const asked = toHex(encode(Selection, selection));
  let next = firstKey(selection, cursor);
  for (const stretch of stretches) {
    holds(toHex(encode(Selection, stretch.selection)) === asked, "wrong-subject", "it is another list");
    holds(next !== void 0 && bytesOf(next) === bytesOf(stretch.from), "withheld-entries");
    checkAttested(genesis, seal, stretch);
    next = stretch.next;
  }
  return {
    records: recordsIn(proof).filter((record) => matches(selection, record)),
    nextCursor: next?.type === "hold" ? next.id : next?.type === "account" ? `${next.number}` : void 0,
    floorHeight: Math.min(seal.attestation.height, ...stretches.map(({ floorHeight }) => floorHeight))
  };
}
function checkAttested(genesis, seal, stretch) {
  const epoch = genesis.epochAt(epochOf(seal));
  checkQuorum(epoch.execution, epoch.bytesToSign("list", hash, hashOf("list", ListClaim, stretch)), stretch.executors);
}
function recordsIn({ stretches, leaves, path, seal }) {
  const hashes = leaves.map(({ slot, leaf }) => ({ index: slot, hash: hashOf("leaf", RegisterLeaf, leaf) }));
  holds(provesAll(path, hashes, seal.state.records, seal.state.registerRoot), "bad-proof");
  const byKey = new Map(leaves.map(({ leaf }) => [bytesOf(leaf.record), leaf.record]));
  return stretches.flatMap(({ keys }) => keys.map(bytesOf)).flatMap((key) => {
    holds(byKey.has(key) || leaves.some(({ leaf }) => covers(leaf, key)), "bad-proof");
    return byKey.get(key) ?? [];
  });
}
function matches(selection, record) {
  return selection.type === "holds" ? record.type === "hold" && record.state === "active" : record.type === "account";
}

// src/proof/asset-feed.ts
var SLICE_ENTRIES = 4096;
var FULL_BYTES = 3 << 19;
var FULL_BLOCKS = 4096;
var Place = checked(
  struct({ height: count, index: i32 }),
  ({ height, index }) => height >= 1 && index >= 0,
  "no entry has that place"
);
var Entries = rest(Entry);
var Slice = struct({
  entries: converted(
    bytes(i32),
    (packed) => decode(Entries, packed),
    (entries) => encode(Entries, entries)
  ),
  path: Path
});
var AssetFeedProof = struct({
  from: Place,
  blocks: list(u16, BlockRecord),
  path: MultiPath,
  slices: list(u16, Slice),
  seal: Seal,
  holders: AttestedKeys
});
function placeOf(cursor) {
  const [, height, index] = /^(\d{1,15})(?:-(\d{1,9}))?$/.exec(cursor) ?? [];
  wellFormed(height !== void 0, "the cursor of an asset's feed is HEIGHT or HEIGHT-INDEX");
  return Number(height) === 0 ? { height: 1, index: 0 } : { height: Number(height), index: Number(index ?? 0) };
}
function checkAssetFeed(genesis, asset, cursor, proof) {
  const { seal, holders } = proof;
  holds(textOf(proof.from) === textOf(placeOf(cursor)), "wrong-subject", "it is another page of a feed");
  checkSeal(genesis, seal);
  const { entries, next } = checkSpan(proof);
  const { selection, from } = holders;
  holds(selection.type === "holders-among" && selection.asset === asset, "wrong-subject", "it is another asset's feed");
  const asked = new Set(selection.accounts);
  const isWhole = from.type === "account" && from.number === 0n && holders.next === void 0;
  holds(
    isWhole && holders.floorHeight >= seal.attestation.height && entries.every(({ account }) => asked.has(account)),
    "withheld-entries"
  );
  checkAttested(genesis, seal, holders);
  const inAsset = new Set(holders.keys.flatMap((key) => key.type === "account" ? key.number : []));
  return {
    entries: entries.filter(({ account }) => inAsset.has(account)),
    nextCursor: textOf(next),
    hasMore: next.height <= seal.attestation.height
  };
}
function checkSpan(proof) {
  const { from, blocks, path, slices, seal } = proof;
  const leaves = blocks.map((block, at) => ({ index: from.height - 1 + at, hash: hashOf("leaf", BlockRecord, block) }));
  holds(provesAll(path, leaves, seal.attestation.height, seal.state.historyRoot), "false-entries");
  const due = slicesDue(proof);
  const entries = slices.flatMap((slice) => {
    const turn = due.next().value;
    holds(turn !== void 0, "false-entries");
    const { block, index } = turn;
    const { root } = new MerkleTree(slice.entries.map(entryHash));
    const reached = rootFrom(slice.path, root, index / SLICE_ENTRIES, Math.ceil(block.entries / SLICE_ENTRIES));
    holds(
      reached === block.entriesRoot && slice.entries.length === Math.min(SLICE_ENTRIES, block.entries - index),
      "false-entries"
    );
    return slice.entries.map((entry, at) => ({ ...entry, nextCursor: textOf({ height: block.height, index: index + at + 1 }) })).slice(block.height === from.height ? Math.max(0, from.index - index) : 0);
  });
  const lacking = due.next().value;
  const after = blocks.length === 0 ? from : { height: from.height + blocks.length, index: 0 };
  const next = lacking ? { height: lacking.block.height, index: lacking.index } : after;
  const isFull = () => slices.reduce((sum, slice) => sum + encode(Entries, slice.entries).length, 0) >= FULL_BYTES;
  holds(
    next.height > seal.attestation.height || next.height - from.height === FULL_BLOCKS || isFull(),
    "withheld-entries"
  );
  return { entries, next };
}
function* slicesDue({
  from,
  blocks
}) {
  for (const block of blocks) {
    const first = block.height === from.height ? from.index - from.index % SLICE_ENTRIES : 0;
    for (let index = first; index < block.entries; index += SLICE_ENTRIES) yield { block, index };
  }
}
function textOf({ height, index }) {
  return `${height}-${index}`;
}

// src/proof/offline.ts
function verifyAccount(genesis, number, proof) {
  return verifyRecord(genesis, { type: "account", number: BigInt(number) }, proof);
}
function verifyRecord(genesis, key, proof) {
  const bytes2 = bytesOf2(proof);
  const decoded = decode(RecordProof, bytes2);
  return reading(genesis, checkRecord(genesis, key, decoded), decoded.seal, bytes2);
}
function verifyFeedPage(genesis, member, cursor, proof) {
  const bytes2 = bytesOf2(proof);
  const decoded = decode(FeedProof, bytes2);
  return reading(genesis, checkFeed(genesis, member, cursor, decoded), decoded.book.seal, bytes2);
}
function verifyAssetFeedPage(genesis, asset, cursor, proof) {
  const bytes2 = bytesOf2(proof);
  const decoded = decode(AssetFeedProof, bytes2);
  return reading(genesis, checkAssetFeed(genesis, asset, cursor, decoded), decoded.seal, bytes2);
}
function verifyListPage(genesis, selection, cursor, proof) {
  const bytes2 = bytesOf2(proof);
  const decoded = decode(ListProof, bytes2);
  return reading(genesis, checkList(genesis, selection, cursor, decoded), decoded.seal, bytes2);
}
function verifyStatement(genesis, proof) {
  const bytes2 = bytesOf2(proof);
  const decoded = decode(StatementProof, bytes2);
  return reading(genesis, checkStatement(genesis, decoded), decoded.account.seal, bytes2, sealsOf(decoded));
}
function reading(genesis, value, seal, proof, all = [seal]) {
  return {
    value,
    height: seal.attestation.height,
    timeMillis: seal.attestation.timeMillis,
    seal,
    proof,
    ...isHistoric(genesis, all) && { historic: true }
  };
}
function bytesOf2(proof) {
  return typeof proof === "string" ? fromBase64(proof) : proof;
}

// src/proof/return.ts
var Paths = struct({ proven: ProvenEntry, block: ProvenBlock, state: StateSummary });
function returnOfFirst(genesis, page, account, amount) {
  const [first] = page.blocks;
  const proven = first?.entries[0];
  wellFormed(
    first !== void 0 && proven?.entry.account === account,
    `account ${account} has no entry ${page.cursor}`
  );
  const { entry } = proven;
  wellFormed(
    entry.amount > 0n && (entry.kind === "transfer" || entry.kind === "post"),
    `entry ${entry.sequence} is no payment to account ${account}`
  );
  const { seal } = page.book;
  const epoch = genesis.epochAt(epochOf(seal));
  return {
    type: "return",
    from: account,
    to: entry.counterparty,
    amount: amount ?? entry.amount,
    payment: holdId(entry.transaction, entry.step),
    sequence: BigInt(entry.sequence),
    evidence: {
      paths: encode(Paths, { proven, block: first.block, state: seal.state }),
      attested: epoch.bytesToSign("attestation", Attestation, seal.attestation),
      witnesses: seal.executors.map(({ signer, signature: signature2 }) => ({
        key: epoch.execution.keys[signer],
        signature: signature2
      }))
    }
  };
}

// src/gateway/reply-fields.ts
var MAX_VALUES = 1e5;
var [QUOTE, BACKSLASH, COMMA, OPEN_OBJECT, CLOSE_OBJECT, OPEN_LIST, CLOSE_LIST] = [...'"\\,{}[]'].map(
  (char) => char.charCodeAt(0)
);
function fieldsOf(text2) {
  try {
    const parsed = JSON.parse(text2.length <= MAX_VALUES ? text2 : withoutCrowdedFields(text2));
    return isObject(parsed) ? parsed : {};
  } catch {
    return {};
  }
}
function withoutCrowdedFields(text2) {
  const kept = [];
  let [depth, start, values, keptValues] = [0, 0, 0, 0];
  if (!text2.trimStart().startsWith("{")) return "";
  for (let at = 0; at < text2.length && keptValues <= 2 * MAX_VALUES; at++) {
    const char = text2.charCodeAt(at);
    if (char === QUOTE) {
      for (at++; at < text2.length && text2.charCodeAt(at) !== QUOTE; at++) if (text2.charCodeAt(at) === BACKSLASH) at++;
    } else if (char === OPEN_OBJECT || char === OPEN_LIST) {
      if (depth++ === 0) start = at + 1;
      values++;
    } else if (depth === 1 && (char === COMMA || char === CLOSE_OBJECT)) {
      if (values <= MAX_VALUES) {
        kept.push(text2.slice(start, at));
        keptValues += values + 1;
      }
      if (char === CLOSE_OBJECT) return `{${kept.join()}}`;
      [start, values] = [at + 1, 0];
    } else if (char === CLOSE_OBJECT || char === CLOSE_LIST) {
      if (--depth === 0) return "";
    } else if (char === COMMA) {
      values++;
    }
  }
  return "";
}

// src/gateway/transport.ts
var MAX_IDLE_CONNECTIONS = 2048;
var IDLE_MILLIS = 2e4;
function usualTransport(gateway) {
  const http = gateway.protocol === "https:" ? nodeHttps : nodeHttp;
  if (http === void 0) return overFetch(fetch);
  const agent = new http.Agent({ keepAlive: true, maxFreeSockets: MAX_IDLE_CONNECTIONS, timeout: IDLE_MILLIS });
  return ({ url, method, headers, body, maxBytes, signal }) => new Promise((resolve, reject) => {
    const request = http.request(url, { method, headers, agent }, (response) => {
      const text2 = new BoundedText(maxBytes);
      response.on("data", (chunk) => text2.add(chunk) || fail(tooLong()));
      response.on("end", () => resolve({ status: response.statusCode ?? 0, text: text2.whole() }));
      response.on("error", reject);
    });
    const fail = (error) => {
      reject(error);
      request.destroy();
    };
    request.on("error", reject);
    const abort = () => fail(new Error("the time is up"));
    signal.addEventListener("abort", abort);
    request.on("close", () => signal.removeEventListener("abort", abort));
    request.on("upgrade", (_, socket) => {
      socket.destroy();
      reject(new Error("the reply is not HTTP"));
    });
    request.end(body);
  });
}
function overFetch(send) {
  return async ({ url, maxBytes, ...request }) => {
    const response = await send(url, { ...request, cache: "no-store", redirect: "error" });
    const text2 = new BoundedText(maxBytes);
    const write = (chunk) => {
      if (!text2.add(chunk)) throw tooLong();
    };
    await response.body?.pipeTo(new WritableStream({ write }));
    return { status: response.status, text: text2.whole() };
  };
}
var UTF_8 = new TextDecoder();
var BoundedText = class {
  constructor(maxBytes) {
    this.maxBytes = maxBytes;
  }
  maxBytes;
  #chunks = [];
  #length = 0;
  add(chunk) {
    this.#length += chunk.length;
    return this.#length <= this.maxBytes && this.#chunks.push(chunk) > 0;
  }
  whole() {
    return UTF_8.decode(this.#chunks.length === 1 ? this.#chunks[0] : joined(this.#chunks));
  }
};
function tooLong() {
  return new Error("the reply is too long");
}

// src/gateway/link.ts
var MAX_REPLY_BYTES = 16 * 2 ** 20;
var FIRST_PAUSE_MILLIS = 50;
var LONGEST_PAUSE_MILLIS = 2e3;
var UNPROVABLE = { status: 200, code: "unprovable" };
var Link = class {
  #base;
  #transport;
  #authorization;
  constructor(gateway, send, token) {
    this.#authorization = token === void 0 ? {} : { Authorization: `Bearer ${token.trim()}` };
    this.#transport = send ? overFetch(send) : usualTransport(new URL(gateway));
    this.#base = new URL(gateway).href.replace(/\/$/, "");
  }
  /** Sends the very same request until it has a proven answer. Throws GatewayLiedError or NoAnswerError. */
  async ask(question, deadline) {
    let last;
    for (let pauseMillis = FIRST_PAUSE_MILLIS; !deadline.aborted; pauseMillis *= 2) {
      try {
        return await this.#askOnce(question, deadline);
      } catch (error) {
        if (isVerdict(error)) throw new GatewayLiedError(question.about, error);
        if (!(error instanceof NoAnswerError)) throw error;
        if (!deadline.aborted || error.problem !== void 0) last = error;
        if (!isWorthRetrying(error.problem)) break;
      }
      await pause(Math.min(pauseMillis, LONGEST_PAUSE_MILLIS), deadline);
    }
    throw new NoAnswerError(
      `the gateway proved nothing about ${question.about}: ${last?.message ?? "it did not reply"}`,
      last?.problem
    );
  }
  async #askOnce(question, deadline) {
    const { status, reply } = await this.exchange(question, deadline);
    const answer = await question.believe(reply, deadline);
    if (answer !== void 0) return answer;
    const problem = { status, code: textOf2(reply.code), detail: textOf2(reply.detail) };
    throw new NoAnswerError(
      `it replied ${status}${problem.detail ? `, ${JSON.stringify(problem.detail)}` : ""}`,
      problem
    );
  }
  /** Sends a request once, and believes nothing. */
  async exchange({ path, body, headers: own, maxBytes = MAX_REPLY_BYTES }, signal) {
    const headers = Object.assign({}, own, this.#authorization);
    const request = body === void 0 ? { method: "GET", headers } : { method: "POST", body, headers: { "Content-Type": "application/json", ...headers } };
    try {
      if (signal.aborted) throw new Error("the time is up");
      const { status, text: text2 } = await this.#transport({ url: this.#base + path, maxBytes, signal, ...request });
      return { status, reply: fieldsOf(text2) };
    } catch (error) {
      const { message, cause } = error;
      throw new NoAnswerError(cause instanceof Error ? `${message} (${cause.message})` : message);
    }
  }
};
function proofIn(reply, name = "proof") {
  const field = reply[name];
  if (field === void 0 || field === null) return void 0;
  wellFormed(typeof field === "string", `"${name}" is not text`);
  return fromBase64(field);
}
function unprovable(reason) {
  return new NoAnswerError(reason, UNPROVABLE);
}
function isWorthRetrying(problem) {
  if (problem === UNPROVABLE) return false;
  return problem === void 0 || problem.status < 400 || problem.status >= 500 || [408, 429].includes(problem.status);
}
function textOf2(value) {
  return typeof value === "string" ? value.slice(0, 500) : void 0;
}
function pause(millis, deadline) {
  return new Promise((resolve) => {
    const end = () => {
      clearTimeout(timer);
      deadline?.removeEventListener("abort", end);
      resolve();
    };
    const timer = setTimeout(end, deadline?.aborted ? 0 : millis);
    deadline?.addEventListener("abort", end);
  });
}

// src/gateway/answer.ts
function answerIn(genesis, key, reply, operations = []) {
  const result = reply.result ?? reply;
  const absence = proofIn(result, "absence");
  if (absence !== void 0) {
    const executors = decode(Signatures, absence);
    requirePresent(epochOfExpiry(genesis, key, executors) < genesis.epoch.number);
    return { status: "expired", key, executors };
  }
  const proof = proofIn(result);
  if (proof === void 0) return void 0;
  const displacement = proofIn(result, "displacement");
  const receipt = {
    ...decode(Receipt, proof),
    ...displacement && { displacement: decode(Signatures, displacement) }
  };
  const outcome = checkReceipt(genesis, key, receipt);
  requirePresent(isHistoric(genesis, [receipt.seal]));
  const saved = { key, height: receipt.block.record.height, position: receipt.proven.position, receipt };
  if (outcome === "settled") return { status: outcome, ...saved };
  const refusedStep = displacement === void 0 ? receipt.proven.result.refusedStep : void 0;
  return { status: "refused", outcome, ...refusedStep && refusalPlace(refusedStep, operations), ...saved };
}
function requirePresent(historic = false) {
  if (historic) throw new NoAnswerError("its proof is of an epoch that has ended");
}
function epochOfExpiry(genesis, key, executors) {
  for (let number = genesis.epoch.number; ; number--) {
    try {
      checkExpiry(genesis, key, executors, genesis.epochAt(number));
      return number;
    } catch (error) {
      if (number === 0 || !(error instanceof ProofError)) throw error;
    }
  }
}

// src/gateway/floor.ts
function bindingPart(height, epoch, ends) {
  return epoch === void 0 ? height : Math.min(height, ends[epoch] ?? height);
}
var Floor = class {
  constructor(genesis, store) {
    this.genesis = genesis;
    this.store = store;
  }
  genesis;
  store;
  #byEpoch = /* @__PURE__ */ new Map();
  #loaded = { height: 0, inEpoch: 0 };
  async height() {
    const inEpoch = this.genesis.epoch.number;
    const ends = Array.from({ length: inEpoch }, (_, ended) => this.genesis.epochAt(ended + 1).opening.height);
    if (this.#loaded.inEpoch !== inEpoch) this.#loaded = { height: 0, inEpoch };
    const loaded2 = this.#loaded;
    const stored = checkedHeight(await this.store.load(ends));
    loaded2.height = Math.max(loaded2.height, stored);
    return Math.max(
      loaded2.height,
      ...[...this.#byEpoch].map(([epoch, { height }]) => bindingPart(height, epoch, ends))
    );
  }
  /** Notes a height that has just been proven. */
  raiseToProven(height) {
    return this.raise(height, this.genesis.epoch.number);
  }
  async raise(height, epoch) {
    const seen = this.#byEpoch.get(epoch) ?? { height: 0, keptHeight: 0 };
    seen.height = Math.max(seen.height, checkedHeight(height));
    this.#byEpoch.set(epoch, seen);
    if (height <= seen.keptHeight) return;
    await this.store.raise(height, epoch);
    seen.keptHeight = Math.max(seen.keptHeight, height);
  }
};
function checkedHeight(height) {
  if (!Number.isSafeInteger(height) || height < 0) throw new RangeError(`${height} is not a height`);
  return height;
}

// src/gateway/follow.ts
var QUIET_FEED_PAUSE_MILLIS = 100;
async function* entriesOf(pageAt, cursor, signal) {
  for (let next = cursor; !signal?.aborted; ) {
    try {
      const page = await pageAt(next);
      next = page.nextCursor;
      yield* page.entries;
      if (page.entries.length === 0 && !page.hasMore) await pause(QUIET_FEED_PAUSE_MILLIS, signal);
    } catch (error) {
      if (!(error instanceof NoAnswerError && isWorthRetrying(error.problem))) throw error;
    }
  }
}

// src/gateway/gateway-member.ts
var GatewayMember = class {
  constructor(link, given) {
    this.link = link;
    this.given = given;
  }
  link;
  given;
  #isChecked = false;
  get number() {
    wellFormed(
      this.given !== void 0,
      `a payment key needs the option "member": the number of the gateway's member`
    );
    return this.given;
  }
  /**
   * Throws if the gateway says that it is another member's, since it would then pay and its answer could not be believed.
   * This only catches a caller's mistake. Every answer is checked whatever the gateway says here, or if it says nothing.
   */
  async requireSame(deadline) {
    if (this.#isChecked) return;
    const said = await this.link.exchange({ path: "/v1/token" }, deadline).catch((error) => {
      if (!(error instanceof NoAnswerError)) throw error;
    });
    const member = said?.reply.member;
    wellFormed(
      typeof member !== "number" || member === this.number,
      `this gateway is member ${member}'s, but the option "member" is ${this.number}, so this call sent nothing. That option names the gateway's member, who need not be the payer's`
    );
    this.#isChecked = said !== void 0 && said.status < 500 && said.status !== 429;
  }
};

// src/gateway/handovers.ts
var MAX_BYTES3 = 64 * 2 ** 20;
function askAcrossEpochs(link, genesis, question, deadline) {
  const believe = async (reply) => {
    genesis.epoch.requireKnownVersion();
    try {
      return await question.believe(reply, deadline);
    } catch (error) {
      if (!(error instanceof ProofError && (error.fault === "unknown-epoch" || hasAbsence(reply)))) throw error;
      await fetchHandovers(link, genesis, deadline);
      genesis.epoch.requireKnownVersion();
      return question.believe(reply, deadline);
    }
  };
  return link.ask({ ...question, believe }, deadline);
}
function hasAbsence(reply) {
  return (reply.result ?? reply).absence !== void 0;
}
async function fetchHandovers(link, genesis, deadline) {
  const path = `/v1/handovers?after=${Math.max(0, genesis.epoch.number - 1)}`;
  const { status, reply } = await link.exchange({ path, maxBytes: MAX_BYTES3 }, deadline);
  if (status >= 500 || status === 429) throw new NoAnswerError("it did not give the handovers", { status });
  genesis.learn(reply.handovers === void 0 ? [] : textsIn(reply, "handovers"));
}

// src/gateway/voucher.ts
var KeyVoucher = struct({ member: u16, key: text(i32), outcome: text(i32), bodyHash: hash });
function memberVouchingIn(genesis, result, key, bodyHash, verify = verifySignature) {
  const { voucher, outcome } = result;
  wellFormed(isObject(voucher) && typeof outcome === "string", "no member vouches that the outcome is of this key");
  const { member, epoch, signature: signature2 } = voucher;
  wellFormed(isCount(member) && isCount(epoch) && isSignature(signature2), "its voucher is malformed");
  const signer = genesis.epochAt(epoch).members[member]?.clientKey;
  holds(signer !== void 0, "unknown-signer");
  requirePresent(signer !== genesis.members[member]?.clientKey);
  const signed = genesis.bytesToSign("keyVoucher", KeyVoucher, { member, key, outcome, bodyHash });
  holds(verify(signer, signed, signature2), "wrong-subject", "the outcome is not of this key");
  return member;
}
function isCount(value) {
  return Number.isSafeInteger(value) && value >= 0;
}
function isSignature(value) {
  return typeof value === "string" && /^[0-9a-f]{128}$/.test(value);
}

// src/gateway/keyed-transfer.ts
async function keyedAnswerIn(genesis, reply, asked) {
  const result = reply.result ?? reply;
  const bytes2 = proofIn(result, "transaction");
  if (bytes2 === void 0) return answerWithoutTransaction(genesis, result, asked);
  const transaction = Transaction.parse(bytes2);
  const answer = answerIn(genesis, transaction.key, reply, transaction.body.operations);
  if (answer === void 0) return void 0;
  const member = await verifyingAside((verify) => {
    transaction.verify(genesis, verify);
    const isOrdered = asked.order === void 0 || pays(transaction, asked.order);
    holds(isOrdered, "wrong-subject", "the transaction is another payment");
    return memberVouchingIn(genesis, result, asked.key, transaction.key.bodyHash, verify);
  });
  requireAskedMember(member, asked);
  return { transaction, member, ...answer };
}
function answerWithoutTransaction(genesis, result, asked) {
  if (result.results !== void 0) throw unprovable("it says that the key is a bulk's, which has no one receipt");
  if (result.voucher === void 0) return void 0;
  if (result.body_hash !== void 0) throw unprovable("it no longer has the key's transaction");
  const member = memberVouchingIn(genesis, result, asked.key, ZERO_HASH);
  requireAskedMember(member, asked);
  return { status: "cancelled", member };
}
function requireAskedMember(member, asked) {
  holds(
    member === asked.member,
    "wrong-subject",
    `the key is member ${member}'s, and the option "member" is ${asked.member}`
  );
}
function pays({ body }, { from, to, amount, reference = "" }) {
  const legs = body.operations.flatMap((leg) => leg.type === "transfer" && leg.amount === amount ? leg : []);
  return legs.length === body.operations.length && legs.length <= 2 && legs[0]?.from === from && legs.at(-1)?.to === to && (legs.length === 1 || legs[1]?.from !== from) && body.reference === reference;
}

// src/gateway/list-path.ts
function pathOfList(selection, { cursor, limit }) {
  firstKey(selection, cursor);
  const query = new URLSearchParams({ limit: `${limit ?? 1024}`, ...cursor !== void 0 && { cursor } });
  switch (selection.type) {
    case "accounts":
      return `/v1/members/${selection.member}/accounts?${query}`;
    case "holders":
      return `/v1/assets/${selection.asset}/holders?${query}`;
    case "holds": {
      const { account, asPayer, asPayee } = selection;
      wellFormed(asPayer || asPayee, "the account must be the payer, the payee or both");
      return `/v1/accounts/${account}/holds?${query}&side=${asPayer ? asPayee ? "both" : "payer" : "payee"}`;
    }
  }
}

// src/gateway/orderers-time.ts
var MAX_SEAL_AGE_MILLIS = 3e4;
var Finalization = struct({ vote: Vote, orderers: Signatures });
var OrderersTime = class {
  constructor(link, genesis, now) {
    this.link = link;
    this.genesis = genesis;
    this.now = now;
  }
  link;
  genesis;
  now;
  #provenMillis = 0;
  /** Requires proof that the epoch went on until that time, or until lately. Later epochs' seals have their own. */
  async require(claimedMillis, deadline) {
    if (this.genesis.epoch.number === 0) await this.#prove(claimedMillis, deadline);
  }
  /** Requires proof that the newest known epoch went on until lately, and so that its members' keys still count. */
  requireRecent(deadline) {
    return this.#prove(this.now(), deadline);
  }
  async #prove(claimedMillis, deadline) {
    const { epoch } = this.genesis;
    const neededMillis = Math.min(claimedMillis, this.now() - MAX_SEAL_AGE_MILLIS);
    if (this.#provenMillis >= neededMillis) return;
    const since = Math.ceil(Math.min(claimedMillis, neededMillis + MAX_SEAL_AGE_MILLIS / 2));
    const { status, reply } = await this.link.exchange({ path: `/v1/tip?since=${since}&wait=5` }, deadline);
    const [headerBytes, votes] = [proofIn(reply, "header"), proofIn(reply, "finalization")];
    if (headerBytes === void 0 || votes === void 0) {
      const reason = `it replied ${status} at /v1/tip, which gateways have from release 0.4.0`;
      throw isWorthRetrying({ status }) ? new NoAnswerError(reason) : unprovable(reason);
    }
    const header = decode(BlockHeader, headerBytes);
    const { vote, orderers } = decode(Finalization, votes);
    requirePresent(this.genesis.epochAt(epochOfView(vote.view)) !== epoch || this.genesis.epoch !== epoch);
    holds(vote.choice === "finalize" && vote.block === hashOf("blockHeader", BlockHeader, header), "not-finalized");
    checkQuorum(epoch.ordering, epoch.bytesToSign("vote", Vote, vote), orderers);
    this.#provenMillis = Math.max(this.#provenMillis, header.timeMillis);
    if (this.#provenMillis < neededMillis) throw new NoAnswerError("no orderers vouch for the time of its proof");
  }
};

// src/gateway/payer-scales.ts
var MAX_PAYERS_KEPT = 1e5;
var PayerScales = class {
  #client;
  #payers = /* @__PURE__ */ new Map();
  #scales = /* @__PURE__ */ new Map();
  constructor(client) {
    this.#client = client;
  }
  /** Within an epoch a payer's scale never changes. */
  async of(number, options) {
    const known = this.#payers.get(number);
    const readIn = this.#client.genesis.epoch;
    if (known?.readIn === readIn) return known.scale;
    const { value: account } = await this.#client.account(number, options);
    wellFormed(account !== void 0, `there is no account ${number}`);
    const kept = this.#scales.get(account.asset);
    const scale2 = kept?.readIn === readIn ? kept.scale : (await this.#client.asset(account.asset, options)).value?.goods.scale;
    wellFormed(scale2 !== void 0, `there is no asset ${account.asset}`);
    if (this.#payers.size >= MAX_PAYERS_KEPT) {
      this.#payers.clear();
      this.#scales.clear();
    }
    const payer = { scale: scale2, readIn };
    this.#payers.set(number, payer);
    this.#scales.set(account.asset, payer);
    return scale2;
  }
};

// src/gateway/statement-reply.ts
function statementIn(genesis, number, period, reply) {
  const statement = reply.proof?.statement;
  if (typeof statement !== "string") return absenceIn(genesis, number, reply);
  const read = verifyStatement(genesis, fromHex(statement));
  const toMillis = Math.min(period.toMillis ?? Number.POSITIVE_INFINITY, read.timeMillis + 1);
  const fromMillis = Math.min(period.fromMillis ?? 0, toMillis);
  holds(read.value.account.number === number, "wrong-subject", "the statement is of another account");
  const isPage = period.limit !== void 0 && read.value.fromMillis > fromMillis && read.value.entries.length > 0;
  const isThePeriod = (read.value.fromMillis === fromMillis || isPage) && read.value.toMillis === toMillis;
  holds(isThePeriod, "wrong-subject", "the statement is of another period");
  return read;
}
function absenceIn(genesis, number, reply) {
  const proof = proofIn(reply);
  if (proof === void 0) return void 0;
  const read = verifyAccount(genesis, number, proof);
  holds(read.value === void 0, "wrong-subject", "the account exists, but there is no statement");
  return { ...read, value: void 0 };
}

// src/gateway/store.ts
var NO_STORE = {
  load: () => 0,
  raise: () => {
  },
  loadHandovers: () => [],
  keepHandovers: () => {
  }
};
var StoredHandovers = class {
  constructor(genesis, store) {
    this.genesis = genesis;
    this.store = store;
  }
  genesis;
  store;
  #isLoaded = false;
  #lastKept;
  async load() {
    if (this.#isLoaded) return;
    const kept = await this.store.loadHandovers();
    this.genesis.learn(kept);
    this.#lastKept ??= kept.at(-1);
    this.#isLoaded = true;
  }
  async keep() {
    const last = this.genesis.epoch.handover;
    if (last === this.#lastKept) return;
    await this.store.keepHandovers(this.genesis.handovers);
    this.#lastKept = last;
  }
};

// src/gateway/client.ts
var MAX_STATEMENT_BYTES = 48 * 2 ** 20;
var MAX_STATEMENT_PAGE_BYTES = 256 * 2 ** 20;
var MAX_ASSET_PAGE_BYTES = 24 * 2 ** 20;
var GranaryClient = class {
  genesis;
  #link;
  #floor;
  #now;
  #orderersTime;
  #scales = new PayerScales(this);
  #handovers;
  #member;
  #mayLackHandover = false;
  constructor(options) {
    wellFormed(options.store?.keepHandovers !== void 0, "a client needs a store, such as folderStore('granary')");
    this.genesis = options.genesis;
    this.#link = new Link(options.gateway, options.fetch, options.token);
    this.#floor = new Floor(this.genesis, options.store);
    this.#handovers = new StoredHandovers(this.genesis, options.store);
    this.#now = options.now ?? Date.now;
    this.#orderersTime = new OrderersTime(this.#link, this.genesis, this.#now);
    this.#member = new GatewayMember(this.#link, options.member);
  }
  /** The highest height that this client, or one that shares its store, has seen saved or read. */
  async floor() {
    await this.#handovers.load();
    return this.#floor.height();
  }
  /** Makes later reads reflect a height that was seen elsewhere, such as in a receipt that the payer sent. */
  raiseFloor(height) {
    return this.#floor.raise(height);
  }
  /** Sends a transaction until its outcome is proven. Sending it again, at any time, is safe and gets the same. */
  async submit(transaction, options) {
    try {
      transaction.verify(this.genesis);
    } catch (cause) {
      if (cause instanceof ProofError) return { status: "invalid", key: transaction.key, cause };
      throw cause;
    }
    const body = JSON.stringify({ transaction: toBase64(transaction.bytes) });
    return this.#answer(transaction.key, { path: "/v1/transactions", body }, options, transaction);
  }
  /** Watches without sending. The key is in every entry that the transaction made. */
  async outcome(key, options) {
    encode(TransactionKey, key);
    return this.#answer(key, { path: `/v1/transactions/${key.origin}/${key.id}/${key.bodyHash}` }, options);
  }
  /**
   * Has the gateway sign and pay a transfer, once for this key, through whichever of its member's gateways it is sent.
   * The receipt proves the payment. That the gateway makes no other rests on the gateway, which has the payer's key.
   */
  async transfer(key, order, options) {
    wellFormed(/^[ -~]{1,255}$/.test(key), "a payment key has 1 to 255 ASCII characters");
    for (const number of [order.from, order.to, order.amount]) encode(i64, number);
    const member = this.#member.number;
    return this.#keyed(options, async (signal) => {
      const scale2 = await this.#scales.of(order.from, { ...options, signal });
      await this.#member.requireSame(signal);
      const amount = formatAmount(order.amount, scale2);
      const { from, to, reference } = order;
      return {
        about: `payment key ${key}`,
        path: "/v1/transfers?voucher=true",
        headers: { "Idempotency-Key": JSON.stringify(key) },
        body: printJson({ from, to, amount, ...reference ? { reference } : {} }),
        believe: (reply) => keyedAnswerIn(this.genesis, reply, { key, member, order })
      };
    });
  }
  /** Asks what a key has paid, and never pays. For an unused key the answer is `unknown`, with a problem of status 404. */
  async keyOutcome(key, options) {
    const member = this.#member.number;
    return this.#keyed(options, async (signal) => {
      await this.#member.requireSame(signal);
      return {
        about: `payment key ${key}`,
        // In a path, the keys "." and ".." would name a folder, however they were encoded.
        path: /^\.\.?$/.test(key) ? `/v1/keys?key=${key}&voucher=true` : `/v1/keys/${encodeURIComponent(key)}?voucher=true`,
        believe: (reply) => keyedAnswerIn(this.genesis, reply, { key, member })
      };
    });
  }
  /** The value is undefined if it is proven that there is no such account. */
  async account(number, options) {
    const asked = BigInt(number);
    return this.#record({ type: "account", number: asked }, `account ${asked}`, `/v1/accounts/${asked}`, options);
  }
  asset(id, options) {
    return this.#record({ type: "asset", id }, `asset ${id}`, `/v1/assets/${id}`, options);
  }
  hold(id, options) {
    return this.#record({ type: "hold", id }, `hold ${id}`, `/v1/holds/${id}`, options);
  }
  /** Which transaction has used a draft's ticket. It is forgotten after the deadline, so ask `draftOutcome` instead. */
  ticket(name, options) {
    return this.#record({ type: "ticket", name }, `ticket ${name}`, `/v1/tickets/${name}`, options);
  }
  /** How long a member's feed is, how many accounts and holds it has, and its highest account (see `nextAccount`). */
  async book(member, options) {
    const read = await this.#record({ type: "book", member }, `member ${member}`, `/v1/members/${member}`, options);
    return { ...read, value: read.value ?? emptyBook(member) };
  }
  /** Up to 1,024 of a member's entries. The cursor is the number of entries that came before: 0 at first. */
  feed(member, cursor, options) {
    const believe = byProof((proof) => verifyFeedPage(this.genesis, member, cursor, proof));
    return this.#read(`member ${member}'s feed`, `/v1/members/${member}/entries?cursor=${cursor}`, believe, options);
  }
  /**
   * A member's entries as they come, through any outage, until the signal aborts. To resume, give the last one's `sequence + 1`.
   * It throws a RangeError if a handover rules out an entry before its cursor, since another then takes that number.
   */
  follow(member, cursor, options) {
    let last;
    let readIn = this.genesis.epoch;
    const pageAt = async (next) => {
      const { epoch } = this.genesis;
      const { value: page } = await this.feed(member, next, options);
      if (last && readIn !== this.genesis.epoch) {
        const [again] = (await this.feed(member, last.sequence, options)).value.entries;
        if (!again || entryHash(again) !== entryHash(last))
          throw new RangeError(
            `a handover has ruled out entry ${last.sequence} of this feed, and perhaps earlier ones`
          );
      }
      readIn = epoch;
      last = page.entries.at(-1) ?? last;
      return { ...page, entries: page.entries.filter(({ sequence }) => sequence >= cursor) };
    };
    return entriesOf(pageAt, cursor > 0 ? cursor - 1 : cursor, options?.signal);
  }
  /** An asset's entries at all members, from about 8,000 of the ledger's. The cursor is '0' at first, or any height. */
  async assetFeed(asset, cursor, options) {
    encode(AssetId, asset);
    placeOf(cursor);
    const believe = byProof((proof) => verifyAssetFeedPage(this.genesis, asset, cursor, proof));
    const path = `/v1/assets/${asset}/entries?proofs=true&cursor=${cursor}`;
    return this.#read(`the feed of ${asset}`, path, unlessProblem(believe), options, MAX_ASSET_PAGE_BYTES);
  }
  /**
   * An asset's entries as they come, through any outage, until the signal aborts. To resume, give the last one's `nextCursor`.
   * It throws a RangeError if a handover rules out a block that it has passed, since another then takes that height.
   */
  followAsset(asset, cursor, options) {
    let passed = { epoch: this.genesis.epoch.number, height: 0 };
    const pageAt = async (next) => {
      const { value: page, height } = await this.assetFeed(asset, next, options);
      const epoch = this.genesis.epoch.number;
      const kept = passed.epoch < epoch ? this.genesis.epochAt(passed.epoch + 1).opening.height : passed.height;
      if (kept < passed.height) throw new RangeError(`a handover has ruled out the blocks after height ${kept}`);
      const place = placeOf(page.nextCursor);
      passed = { epoch, height: Math.min(height, place.index > 0 ? place.height : place.height - 1) };
      return page;
    };
    return entriesOf(pageAt, cursor, options?.signal);
  }
  /** A page of a member's accounts, an asset's holders or an account's holds, proven complete. */
  async list(selection, page = {}, options) {
    const path = pathOfList(selection, page);
    const believe = (reply, floor) => {
      const read = byProof((proof) => verifyListPage(this.genesis, selection, page.cursor, proof))(reply);
      if (read !== void 0 && !read.historic) requireAtFloor(read.value.floorHeight, floor);
      return read;
    };
    return within(options, async (signal) => {
      await this.#subjectOf(selection, { ...options, signal });
      return this.#read(`a list of ${selection.type}`, path, unlessProblem(believe), { ...options, signal });
    });
  }
  /**
   * Every entry of a period, with its opening and closing balance. A period that has not ended is cut at the seal's time.
   * The value is undefined if it is proven that there is no such account.
   */
  async statement(number, period = {}, options) {
    const asked = BigInt(number);
    const query = new URLSearchParams({ from: instant(period.fromMillis ?? 0), handovers: "false" });
    if (period.toMillis !== void 0) query.set("to", instant(period.toMillis));
    if (period.limit !== void 0) query.set("limit", `${period.limit}`);
    const believe = (reply) => statementIn(this.genesis, asked, period, reply);
    return this.#read(
      `account ${asked}'s statement`,
      `/v1/accounts/${asked}/statement?${query}`,
      believe,
      options,
      period.limit === void 0 ? MAX_STATEMENT_BYTES : MAX_STATEMENT_PAGE_BYTES
    );
  }
  /**
   * A payee's receipt for the transaction that made an entry of a feed or a statement, with all its entries in that account.
   * An expiry has none. Its account is as fresh as any read. To keep it, give it to `writePaymentFile`.
   */
  async receipt(entry, options) {
    const believeAt = (floor) => async (reply, deadline) => {
      const hex2 = reply.proof?.payment;
      if (typeof hex2 !== "string") return void 0;
      const proof = fromHex(hex2);
      const value = checkPayment(this.genesis, proof);
      const isAsked = ({ account, sequence }) => account === entry.account && sequence === entry.sequence;
      holds(value.entries.some(isAsked), "wrong-subject", "the receipt is of another entry");
      requirePresent(isHistoric(this.genesis, sealsOfPayment(proof)));
      requireAtFloor(value.height, floor);
      const [ofAccount, ...others] = sealsOfPayment(proof).map((seal) => seal.attestation);
      this.#requireFresh(ofAccount?.timeMillis ?? 0);
      const times = [ofAccount ?? [], others, value.entries].flat();
      await this.#orderersTime.require(Math.max(...times.map(({ timeMillis }) => timeMillis)), deadline);
      return { value, proof };
    };
    const about = `entry ${entry.sequence} of account ${entry.account}`;
    const path = `/v1/accounts/${entry.account}/receipts/${entry.sequence}?handovers=false`;
    const read = await this.#askAtFloor({ about, path }, believeAt, options);
    await this.#floor.raiseToProven(Math.max(read.value.height, ...read.value.entries.map(({ height }) => height)));
    return read;
  }
  /**
   * The operation that pays back the payment which made an entry of the payee's: so many minor units of it, or else all.
   * Sign it with the payee's keys, and submit it as any other.
   */
  async returnOf(entry, amount, options) {
    const { proof } = await this.feed(entry.member, entry.sequence, options);
    return returnOfFirst(this.genesis, decode(FeedProof, proof), entry.account, amount);
  }
  /** Whoever may read a list may read this record too. */
  #subjectOf(selection, options) {
    if (selection.type === "holds") return this.account(selection.account, options);
    return selection.type === "holders" ? this.asset(selection.asset, options) : this.book(selection.member, options);
  }
  async #ask(question, deadline) {
    await this.#handovers.load();
    try {
      return await askAcrossEpochs(this.#link, this.genesis, question, deadline);
    } finally {
      await this.#handovers.keep();
    }
  }
  /** A floor that a handover has ruled out gets no proof, so after a read times out the next one asks for the handovers. */
  #askAtFloor(request, believeAt, options) {
    return within(options, async (deadline) => {
      if (this.#mayLackHandover) {
        this.#mayLackHandover = false;
        await fetchHandovers(this.#link, this.genesis, deadline).catch((error) => {
          if (!(error instanceof NoAnswerError || isVerdict(error))) throw error;
        });
      }
      const floor = await this.floor();
      const path = `${request.path}${request.path.includes("?") ? "&" : "?"}floor=${floor}`;
      try {
        return await this.#ask({ ...request, path, believe: believeAt(floor) }, deadline);
      } finally {
        this.#mayLackHandover ||= deadline.aborted && floor > 0;
      }
    });
  }
  #askOutcome(question, signal) {
    const believe = async (reply) => {
      const { epoch, timing } = this.genesis;
      const answer = await question.believe(reply, signal);
      if (answer?.status === "expired" && epoch.number > 0) {
        const { timeMillis } = await this.book(0, { signal });
        requirePresent(this.genesis.epoch !== epoch);
        if (timeMillis <= windowOf(answer.key.id, timing).closesMillis)
          throw new NoAnswerError("the id's window is still open");
      }
      if (answer?.status === "expired") {
        await this.#orderersTime.require(windowOf(answer.key.id, timing).closesMillis, signal);
      } else if (answer && "receipt" in answer) {
        const { opensMillis } = windowOf(answer.key.id, timing);
        await this.#orderersTime.require(Math.max(opensMillis, answer.receipt.seal.attestation.timeMillis), signal);
      }
      const isOld = answer && "receipt" in answer && answer.receipt.seal.attestation.timeMillis < this.#now() - MAX_SEAL_AGE_MILLIS;
      if (answer && "member" in answer && (isOld || !("receipt" in answer))) {
        await this.#orderersTime.requireRecent(signal);
        requirePresent(this.genesis.epoch !== epoch);
      }
      return isOld ? { ...answer, historic: true } : answer;
    };
    return this.#ask({ ...question, believe }, signal);
  }
  async #keyed(options, question) {
    try {
      const answer = await within(options, async (deadline) => this.#askOutcome(await question(deadline), deadline));
      if ("height" in answer) await this.#floor.raiseToProven(answer.height);
      return answer;
    } catch (cause) {
      return { status: "unknown", cause: cause instanceof Error ? cause : new Error(String(cause)) };
    }
  }
  async #record(key, about, path, options) {
    encode(RecordKey, key);
    return this.#read(
      about,
      path,
      byProof((proof) => verifyRecord(this.genesis, key, proof)),
      options
    );
  }
  async #read(about, path, verify, options, maxBytes) {
    const believeAt = (floor) => async (reply, deadline) => {
      const read2 = verify(reply, floor);
      if (read2 === void 0) return void 0;
      requirePresent(read2.historic);
      requireAtFloor(read2.height, floor);
      this.#requireFresh(read2.timeMillis);
      await this.#orderersTime.require(read2.timeMillis, deadline);
      return read2;
    };
    const read = await this.#askAtFloor({ about, path, maxBytes }, believeAt, options);
    await this.#floor.raiseToProven(read.height);
    return read;
  }
  /** An old seal is no lie: the ledger may be standing still, or our clock may be wrong. */
  #requireFresh(sealMillis) {
    if (sealMillis < this.#now() - MAX_SEAL_AGE_MILLIS) throw new NoAnswerError("its proof is over 30 s old");
  }
  async #answer(key, request, options, sent) {
    const about = `transaction ${key.id}`;
    const believe = (reply) => answerIn(this.genesis, key, reply, sent?.body.operations);
    try {
      const answer = await within(options, (deadline) => this.#askOutcome({ about, believe, ...request }, deadline));
      if (answer.status !== "expired") await this.#floor.raiseToProven(answer.height);
      return answer;
    } catch (cause) {
      return { status: "unknown", key, cause: cause instanceof Error ? cause : new Error(String(cause)) };
    }
  }
};
function requireAtFloor(height, floor) {
  holds(height >= floor, "stale-read", `it is from height ${height}, but height ${floor} has been seen`);
}
function byProof(verify) {
  return (reply) => {
    const proof = proofIn(reply);
    return proof && verify(proof);
  };
}
function unlessProblem(believe) {
  return (reply, floor) => reply.code === void 0 ? believe(reply, floor) : void 0;
}

// src/ledger/numbering.ts
var FIRST_BLOCK = 2n ** 52n;
var BLOCK = 2n ** 44n;
var MIDDLE_SERIAL = BLOCK / 2n;
var AccountNumbering = class {
  constructor(founders, members) {
    this.founders = founders;
    this.members = members;
  }
  founders;
  members;
  openerOf(account) {
    return Number(this.#isInLaterBlock(account) ? (account - FIRST_BLOCK) / BLOCK : account % BigInt(this.founders));
  }
  /** Whether the number is a founder's only until a later member is admitted, and takes its block. */
  isKeptForLaterMember(account) {
    return account >= blockOf(this.members);
  }
  /** The member's lowest number above this one. After its last, that is one from the middle of its numbers. */
  nextAfter(member, account) {
    const [lowest, founders] = [account + 1n, BigInt(this.founders)];
    if (member >= this.founders && lowest >= blockOf(member + 1)) return blockOf(member) + MIDDLE_SERIAL;
    if (member >= this.founders) return lowest > blockOf(member) ? lowest : blockOf(member);
    const next = lowest + (BigInt(member) + founders - lowest % founders) % founders;
    if (next >= 2n ** 53n) return BigInt(member) + MIDDLE_SERIAL * founders;
    return this.#isInLaterBlock(next) ? this.nextAfter(member, blockOf(this.members) - 1n) : next;
  }
  #isInLaterBlock(account) {
    return account >= blockOf(this.founders) && account < blockOf(this.members);
  }
};
function blockOf(member) {
  return FIRST_BLOCK + BigInt(member) * BLOCK;
}

// src/ledger/epoch.ts
var STATEMENT_KINDS = {
  transactions: 1,
  vote: 4,
  attestation: 5,
  absence: 6,
  genesis: 7,
  displacement: 9,
  claims: 11,
  charter: 12,
  openingEcho: 15,
  adoption: 19,
  keyVoucher: 20,
  list: 25
};
var FIRST_PROTOCOL_VERSION = 2;
var NEWEST_PROTOCOL_VERSION = 4;
var NO_KEY = ZERO_HASH;
var Heading = struct({ kind: u8, version: u8, charter: hash, epoch: count });
var RecordLimits = struct({ accounts: i32, holds: i32 });
var Epoch = class _Epoch {
  constructor(charterHash, opening, terms, first, handover) {
    this.charterHash = charterHash;
    this.opening = opening;
    this.handover = handover;
    this.number = epochOfView(opening.view);
    this.members = terms.members.map(({ name, clientKey }) => ({ name, clientKey }));
    this.limits = limitsIn(terms);
    this.ordering = allButFaulty(terms.ordering);
    this.execution = { keys: keysOf(terms.execution), quorum: Math.floor(terms.execution.length / 3) + 1 };
    this.#terms = terms;
    this.#first = first ?? this;
  }
  charterHash;
  opening;
  handover;
  number;
  members;
  limits;
  ordering;
  execution;
  #terms;
  #first;
  static first(network, timeMillis, terms) {
    return new _Epoch(
      network,
      { view: 0n, height: 0, parentView: 0n, parent: network, timeMillis, payload: ZERO_HASH },
      terms
    );
  }
  bytesToSign(kind, layout, statement) {
    const version = this.number === 0 ? FIRST_PROTOCOL_VERSION : this.#terms.version;
    const heading = { kind: STATEMENT_KINDS[kind], version, charter: this.charterHash, epoch: this.number };
    return Output.lend(
      (output) => {
        Heading.write(heading, output);
        layout.write(statement, output);
      },
      (written) => written.slice()
    );
  }
  get version() {
    return this.#terms.version;
  }
  /** This release can check the handovers of a later version, but cannot tell what its proofs mean. */
  requireKnownVersion() {
    if (this.#terms.version <= NEWEST_PROTOCOL_VERSION) return;
    throw new ReleaseTooOldError(
      `this release is too old: epoch ${this.number} runs version ${this.#terms.version} of the protocol, and it has none after version ${NEWEST_PROTOCOL_VERSION}`
    );
  }
  get numbering() {
    return new AccountNumbering(this.#first.members.length, this.members.length);
  }
  /** Verifies the handover that ends this epoch, and returns the next. */
  next(handover) {
    const { header, opening, decision } = handover;
    const block = hashOf("blockHeader", BlockHeader, header);
    holds(
      header.view === BigInt(opening.charter.epoch) * VIEWS_PER_EPOCH && header.payload === hashOf("openingPayload", Opening, opening),
      "malformed"
    );
    const charterHash = this.#checkAmendment(opening, header.timeMillis);
    holds(epochOfView(header.parentView) === this.number, "broken-chain");
    holds(header.height > this.opening.height && header.timeMillis > this.opening.timeMillis, "wrong-epoch");
    const decided = { round: "vote" in decision ? 0 : decision.round, block };
    if ("vote" in decision) {
      const { vote, orderers } = decision;
      holds(vote.view > header.parentView, "broken-chain");
      holds(vote.choice === "finalize" && vote.block === block, "not-finalized");
      holds(epochOfView(vote.view) === this.number, "wrong-epoch");
      checkQuorum(this.ordering, this.bytesToSign("vote", Vote, vote), orderers);
    } else {
      checkQuorum(this.#governors(), this.#first.bytesToSign("adoption", BlockInRound, decided), decision.members);
    }
    const echo = this.#first.bytesToSign("openingEcho", BlockInRound, decided);
    checkQuorum(allButFaulty(this.#terms.execution), echo, handover.executors);
    return new _Epoch(charterHash, header, opening.charter.terms, this.#first, toHex(encode(Handover, handover)));
  }
  #governors() {
    const keys = this.#terms.members.map((member) => member.governanceKey);
    return { keys, quorum: Math.floor(2 * keys.filter((key) => key !== NO_KEY).length / 3) + 1 };
  }
  #checkAmendment({ charter, members }, timeMillis) {
    const isNext = charter.network === this.#first.charterHash && charter.epoch === this.number + 1 && charter.previousOpening === hashOf("blockHeader", BlockHeader, this.opening);
    holds(isNext && timeMillis <= charter.deadlineMillis, "bad-charter");
    const charterHash = hashOf("charter", Charter, charter);
    try {
      checkQuorum(this.#governors(), this.#first.bytesToSign("charter", hash, charterHash), members);
    } catch (error) {
      throw error instanceof ProofError ? new ProofError("bad-charter") : error;
    }
    return charterHash;
  }
};
function followHandovers(known, handovers) {
  const epochs = [...known];
  let needsSuccessor = false;
  for (const handover of handovers.map((hex2) => decode(Handover, fromHex(hex2)))) {
    const number = handover.opening.charter.epoch;
    const [previous, own] = [epochs[number - 1], epochs[number]];
    holds(previous !== void 0, "unknown-epoch");
    if (own && toHex(encode(BlockHeader, own.opening)) === toHex(encode(BlockHeader, handover.header))) continue;
    const next = previous.next(handover);
    needsSuccessor = own !== void 0;
    holds(
      !own || own === epochs.at(-1) && own === known.at(-1) && own.charterHash === next.charterHash,
      "rival-handover"
    );
    epochs[number] = next;
  }
  holds(!needsSuccessor, "rival-handover");
  return epochs;
}
function keysOf(seats) {
  return seats.map((seat) => seat.key);
}
function allButFaulty(seats) {
  return { keys: keysOf(seats), quorum: seats.length - Math.floor((seats.length - 1) / 3) };
}
function limitsIn({ members, parameters }) {
  const start = 4 + 8 * members.length;
  return members.map((_, at) => decode(RecordLimits, parameters.subarray(start + 8 * at, start + 8 * at + 8)));
}

// src/ledger/genesis.ts
var OWN_LANE = -1;
var STANDARD_VOLUME_BLOCKS = 8192;
var MAX_RECORDS = 1e9;
var DAY_MILLIS2 = 864e5;
var Timing = struct({
  idWindowMillis: count,
  idSkewMillis: count,
  batchLifetimeMillis: count,
  tickMillis: count,
  delayMillis: count
});
var Member = struct({ name: text(i32), clientKey: publicKey });
var Capacity = struct({ perSecond: i32, reservations: rest(i32), dispersers: rest(i32), limits: rest(RecordLimits) });
var Founding = struct({
  version: u8,
  name: text(i32),
  createdMillis: count,
  timing: Timing,
  members: list(u16, Member),
  ordering: Seats,
  storage: Seats,
  execution: Seats,
  accounts: i32,
  accountsHash: hash,
  capacity: Capacity
});
var Additions = struct({
  volumeBlocks: i32,
  trial: u8,
  keys: rest(struct({ governanceKey: publicKey, observerKey: publicKey })),
  pruning: rest(struct({ archivers: list(u8, u8), keepSeconds: i32 }))
});
var WithAdditions = struct({ founding: Founding, additions: Additions });
var WithShortVolumes = struct({ founding: Founding, volumeBlocks: i32 });
var Genesis = class _Genesis {
  /** The hash that names the network. */
  network;
  name;
  createdMillis;
  timing;
  /** Whether the founders agreed that one member may own enough nodes to forge results. Keep nothing of value on a trial. */
  trial;
  #founding;
  #epochs;
  constructor(founding) {
    this.network = networkOf(founding);
    this.trial = founding.trial === 1;
    this.name = founding.name;
    this.createdMillis = founding.createdMillis;
    this.timing = founding.timing;
    this.#founding = founding;
    const members = founding.members.map((member, at) => ({
      ...member,
      governanceKey: founding.keys[at]?.governanceKey ?? member.clientKey
    }));
    const terms = { ...founding, members, parameters: encode(Capacity, founding.capacity) };
    this.#epochs = [Epoch.first(this.network, founding.createdMillis, terms)];
  }
  /** Reads the text of `genesis.json`, and refuses it unless every member has signed it and it is safe. */
  static parse(json) {
    const { genesis, missing } = _Genesis.inspect(json);
    wellFormed(missing.length === 0, `the genesis file lacks a valid signature from ${missing.join(", ")}`);
    checkSafety(genesis.#founding);
    return genesis;
  }
  /** Reads a genesis file whoever has signed it, and names the members whose signature is absent or false. */
  static inspect(json) {
    const file = parseJson(json);
    const genesis = new _Genesis(checkFounding(readFounding(file)));
    wellFormed(
      genesis.network === textIn(file, "network"),
      "its contents do not hash to the network that it names, so it has been changed"
    );
    const signatures = readSignatures(file, genesis.members.length);
    const agreement = genesis.bytesToSign("genesis", hash, genesis.network);
    const missing = genesis.members.filter(({ clientKey }, member) => {
      const signature2 = signatures.get(member);
      return signature2 === void 0 || !verifySignature(clientKey, agreement, signature2);
    });
    return { genesis, missing: missing.map((member) => member.name) };
  }
  /** The newest epoch that is known. */
  get epoch() {
    return this.epochAt(this.#epochs.length - 1);
  }
  get members() {
    return this.epoch.members;
  }
  /** For each member, how many accounts and active holds it may have. */
  get limits() {
    return this.epoch.limits;
  }
  get ordering() {
    return this.epoch.ordering;
  }
  get execution() {
    return this.epoch.execution;
  }
  /** The verified handovers, in order. Keep them for `learn`, so that a later process cannot be shown an ended epoch. */
  get handovers() {
    return this.#epochs.flatMap((epoch) => epoch.handover ?? []);
  }
  epochAt(number) {
    const epoch = this.#epochs[number];
    holds(epoch !== void 0, "unknown-epoch");
    return epoch;
  }
  /** Verifies handovers from any source, and keeps those that are new. If one is false it throws, and keeps none. */
  learn(handovers) {
    this.#epochs = followHandovers(this.#epochs, handovers);
  }
  /** Returns a copy that has learnt these handovers too. */
  withHandovers(handovers) {
    const copy = new _Genesis(this.#founding);
    copy.#epochs = followHandovers(this.#epochs, handovers);
    return copy;
  }
  /** The first four bytes of the network, with which every transaction begins. */
  get networkTag() {
    return this.network.slice(0, 8);
  }
  bytesToSign(kind, layout, statement) {
    return this.epochAt(0).bytesToSign(kind, layout, statement);
  }
};
function laterKeysOf({ keys, members }) {
  return keys.flatMap(({ governanceKey, observerKey }, at) => [
    ...governanceKey === members[at]?.clientKey ? [] : [governanceKey],
    ...observerKey === ZERO_HASH ? [] : [observerKey]
  ]);
}
function hasAdditions(founding) {
  return founding.trial === 1 || founding.pruning.length > 0 || laterKeysOf(founding).length > 0;
}
function networkOf(founding) {
  if (hasAdditions(founding)) {
    return hashOf("genesis", WithAdditions, { founding, additions: founding });
  }
  const { volumeBlocks } = founding;
  return volumeBlocks === STANDARD_VOLUME_BLOCKS ? hashOf("genesis", Founding, founding) : hashOf("genesis", WithShortVolumes, { founding, volumeBlocks });
}
function readFounding(file) {
  const layers = ["ordering", "storage", "execution"];
  const header = ["protocol_version", "network", "name", "created_millis", "timing", "accounts", "accounts_hash"];
  const optional2 = ["payment_keys", "volume_blocks", "trial", "pruning", "signatures"];
  allowOnly(file, ...header, "capacity", "members", ...layers, ...optional2);
  wellFormed(file.trial === void 0 || file.trial === true, "trial can only be true");
  const timing = objectIn(file, "timing");
  allowOnly(timing, "id_window_millis", "id_skew_millis", "batch_lifetime_millis", "tick_millis", "delay_millis");
  return {
    version: numberIn(file, "protocol_version"),
    name: textIn(file, "name"),
    createdMillis: numberIn(file, "created_millis"),
    timing: {
      idWindowMillis: numberIn(timing, "id_window_millis"),
      idSkewMillis: numberIn(timing, "id_skew_millis"),
      batchLifetimeMillis: numberIn(timing, "batch_lifetime_millis"),
      tickMillis: numberIn(timing, "tick_millis"),
      delayMillis: numberIn(timing, "delay_millis")
    },
    members: objectsIn(file, "members").map((member) => {
      allowOnly(member, "name", "client_key", "governance_key", "observer_key");
      return { name: textIn(member, "name"), clientKey: hexIn(member, "client_key", 32) };
    }),
    ordering: readSeats(file, "ordering"),
    storage: readSeats(file, "storage"),
    execution: readSeats(file, "execution"),
    accounts: numberIn(file, "accounts"),
    accountsHash: hexIn(file, "accounts_hash", 32),
    capacity: readCapacity(objectIn(file, "capacity")),
    volumeBlocks: file.volume_blocks === void 0 ? STANDARD_VOLUME_BLOCKS : numberIn(file, "volume_blocks"),
    trial: file.trial ? 1 : 0,
    keys: objectsIn(file, "members").map(readLaterKeys),
    pruning: file.pruning === void 0 ? [] : [readPruning(objectIn(file, "pruning"))]
  };
}
function readPruning(pruning) {
  allowOnly(pruning, "archivers", "keep_seconds");
  return { archivers: numbersIn(pruning, "archivers"), keepSeconds: numberIn(pruning, "keep_seconds") };
}
function readLaterKeys(member) {
  const governanceKey = hexIn(member, member.governance_key === void 0 ? "client_key" : "governance_key", 32);
  const observerKey = member.observer_key === void 0 ? void 0 : hexIn(member, "observer_key", 32);
  wellFormed(governanceKey !== ZERO_HASH && observerKey !== ZERO_HASH, "a member's key is all zeros");
  return { governanceKey, observerKey: observerKey ?? ZERO_HASH };
}
function readCapacity(capacity) {
  allowOnly(capacity, "per_second", "reservations", "dispersers", "limits");
  return {
    perSecond: numberIn(capacity, "per_second"),
    reservations: numbersIn(capacity, "reservations"),
    dispersers: numbersIn(capacity, "dispersers"),
    limits: objectsIn(capacity, "limits").map((own) => {
      allowOnly(own, "accounts", "holds");
      return { accounts: numberIn(own, "accounts"), holds: numberIn(own, "holds") };
    })
  };
}
function readSeats(file, layer) {
  const seats = objectsIn(file, layer);
  wellFormed(seats.length >= 4 && seats.length <= 255, `the ${layer} layer needs between 4 and 255 nodes`);
  return seats.map((seat) => {
    allowOnly(seat, "member", "key", "host", "port");
    return { member: numberIn(seat, "member"), key: hexIn(seat, "key", 32) };
  });
}
function readSignatures(file, members) {
  const entries = file.signatures === void 0 ? [] : objectsIn(file, "signatures");
  return new Map(
    entries.map((entry) => {
      allowOnly(entry, "member", "signature");
      const member = numberIn(entry, "member");
      wellFormed(member >= 0 && member < members, "a signature is no member's");
      return [member, hexIn(entry, "signature", 64)];
    })
  );
}
function checkFounding(founding) {
  const { capacity, members, timing } = founding;
  const seats = [...founding.ordering, ...founding.storage, ...founding.execution];
  const keys = [
    ...members.map((member) => member.clientKey),
    ...laterKeysOf(founding),
    ...seats.map((seat) => seat.key)
  ];
  wellFormed(
    founding.version !== FIRST_PROTOCOL_VERSION || !hasAdditions(founding),
    "before version 3 a genesis has no trial, no governance keys and no observers"
  );
  wellFormed(
    founding.version >= FIRST_PROTOCOL_VERSION && founding.version <= NEWEST_PROTOCOL_VERSION,
    "it is for another version of the protocol"
  );
  wellFormed(founding.createdMillis >= 0, "the creation time cannot be negative");
  wellFormed(founding.accounts > 0, "there must be at least one account");
  wellFormed(within2(timing.idWindowMillis, 1, DAY_MILLIS2), "the id window must be between 1 ms and a day");
  wellFormed(within2(timing.idSkewMillis, 0, timing.idWindowMillis), "the id skew must be between 0 and the window");
  wellFormed(within2(timing.batchLifetimeMillis, 1, 3e4), "the batch lifetime must be between 1 ms and 30 s");
  wellFormed(within2(timing.tickMillis, 20, 500), "the tick must be between 20 and 500 ms");
  wellFormed(within2(timing.delayMillis, 5, 1e3), "the delay bound must be between 5 ms and a second");
  wellFormed(within2(founding.volumeBlocks, 1, STANDARD_VOLUME_BLOCKS), "a volume must have between 1 and 8,192 blocks");
  checkCapacity(capacity, members.length, founding.storage.length);
  checkLimits(capacity.limits, members.length);
  wellFormed(new Set(keys).size === keys.length, "a key is used twice");
  wellFormed(
    seats.every((seat) => within2(seat.member, 0, members.length - 1)),
    "a node belongs to no member"
  );
  return founding;
}
function checkSafety({ version, trial, members, keys, ordering, storage, execution }) {
  if (version === FIRST_PROTOCOL_VERSION) return;
  members.forEach(({ name, clientKey }, at) => {
    wellFormed(keys[at]?.governanceKey !== clientKey, `${name} has no governance key apart from its client key`);
    const owned = (seats) => seats.filter((seat) => seat.member === at).length;
    const ownsTooMuch = 3 * owned(ordering) >= ordering.length || 3 * owned(storage) > storage.length || 3 * owned(execution) >= execution.length;
    wellFormed(
      trial === 1 || !ownsTooMuch,
      `${name} owns more of a layer than it survives, and this is not declared a trial`
    );
  });
}
function checkCapacity({ perSecond, reservations, dispersers }, members, storageNodes) {
  wellFormed(within2(perSecond, 1, 1e6), "the capacity must be between 1 and a million a second");
  wellFormed(
    reservations.length === members && dispersers.length === members,
    "each member needs one reservation and one disperser"
  );
  wellFormed(
    reservations.every((reservation) => reservation > 0),
    "every member needs a reservation"
  );
  wellFormed(
    reservations.reduce((sum, reservation) => sum + reservation, 0) <= perSecond,
    "the reservations add up to more than the capacity"
  );
  wellFormed(
    dispersers.every((disperser) => within2(disperser, OWN_LANE, storageNodes - 1)),
    "a member's disperser is no storage node"
  );
}
function checkLimits(limits, members) {
  wellFormed(limits.length === members, "each member needs a capacity of accounts and holds");
  wellFormed(
    limits.every(({ accounts, holds: holds2 }) => accounts >= 0 && holds2 >= 0),
    "a member's capacity cannot be negative"
  );
  wellFormed(
    limits.reduce((sum, { accounts, holds: holds2 }) => sum + accounts + 2 * holds2, 0) <= MAX_RECORDS,
    "the members' accounts and holds add up to more than a billion records"
  );
}
function hexIn(parent, name, length) {
  const bytes2 = fromHex(textIn(parent, name));
  wellFormed(bytes2.length === length, `"${name}" is not ${2 * length} hex digits`);
  return toHex(bytes2);
}
function within2(value, least, most) {
  return value >= least && value <= most;
}
export {
  Draft,
  GatewayLiedError,
  Genesis,
  GranaryClient,
  GranaryError,
  MalformedError,
  NO_STORE,
  NoAnswerError,
  ProofError,
  ReleaseTooOldError,
  Transaction,
  cancelDraft,
  draftOutcome,
  fileKindOf,
  formatAmount,
  fromBase64,
  fromHex,
  holdId,
  linkOf,
  newBody,
  newTransactionId,
  nextAccount,
  originOfMember,
  parseAmount,
  plainWords,
  safeText,
  sign,
  signAll,
  signerFromSeed,
  submitDraft,
  toBase64,
  toHex,
  verifyAccount,
  verifyAssetFeedPage,
  verifyFeedPage,
  verifyListPage,
  verifyPaymentFile,
  verifyReceiptFile,
  verifyRecord,
  verifySignature,
  verifyStatement,
  verifyStatementFile,
  windowOf,
  writePaymentFile,
  writeReceiptFile,
  writeStatementFile
};
/* This file includes @noble/curves.

The MIT License (MIT)

Copyright (c) 2022 Paul Miller (https://paulmillr.com)

Permission is hereby granted, free of charge, to any person obtaining a copy
of this software and associated documentation files (the “Software”), to deal
in the Software without restriction, including without limitation the rights
to use, copy, modify, merge, publish, distribute, sublicense, and/or sell
copies of the Software, and to permit persons to whom the Software is
furnished to do so, subject to the following conditions:

The above copyright notice and this permission notice shall be included in
all copies or substantial portions of the Software.

THE SOFTWARE IS PROVIDED “AS IS”, WITHOUT WARRANTY OF ANY KIND, EXPRESS OR
IMPLIED, INCLUDING BUT NOT LIMITED TO THE WARRANTIES OF MERCHANTABILITY,
FITNESS FOR A PARTICULAR PURPOSE AND NONINFRINGEMENT. IN NO EVENT SHALL THE
AUTHORS OR COPYRIGHT HOLDERS BE LIABLE FOR ANY CLAIM, DAMAGES OR OTHER
LIABILITY, WHETHER IN AN ACTION OF CONTRACT, TORT OR OTHERWISE, ARISING FROM,
OUT OF OR IN CONNECTION WITH THE SOFTWARE OR THE USE OR OTHER DEALINGS IN
THE SOFTWARE.
*/
/* This file includes @noble/hashes.

The MIT License (MIT)

Copyright (c) 2022 Paul Miller (https://paulmillr.com)

Permission is hereby granted, free of charge, to any person obtaining a copy
of this software and associated documentation files (the “Software”), to deal
in the Software without restriction, including without limitation the rights
to use, copy, modify, merge, publish, distribute, sublicense, and/or sell
copies of the Software, and to permit persons to whom the Software is
furnished to do so, subject to the following conditions:

The above copyright notice and this permission notice shall be included in
all copies or substantial portions of the Software.

THE SOFTWARE IS PROVIDED “AS IS”, WITHOUT WARRANTY OF ANY KIND, EXPRESS OR
IMPLIED, INCLUDING BUT NOT LIMITED TO THE WARRANTIES OF MERCHANTABILITY,
FITNESS FOR A PARTICULAR PURPOSE AND NONINFRINGEMENT. IN NO EVENT SHALL THE
AUTHORS OR COPYRIGHT HOLDERS BE LIABLE FOR ANY CLAIM, DAMAGES OR OTHER
LIABILITY, WHETHER IN AN ACTION OF CONTRACT, TORT OR OTHERWISE, ARISING FROM,
OUT OF OR IN CONNECTION WITH THE SOFTWARE OR THE USE OR OTHER DEALINGS IN
THE SOFTWARE.
*/
/* This file includes @scure/base.

The MIT License (MIT)

Copyright (c) 2022 Paul Miller (https://paulmillr.com)

Permission is hereby granted, free of charge, to any person obtaining a copy
of this software and associated documentation files (the “Software”), to deal
in the Software without restriction, including without limitation the rights
to use, copy, modify, merge, publish, distribute, sublicense, and/or sell
copies of the Software, and to permit persons to whom the Software is
furnished to do so, subject to the following conditions:

The above copyright notice and this permission notice shall be included in
all copies or substantial portions of the Software.

THE SOFTWARE IS PROVIDED “AS IS”, WITHOUT WARRANTY OF ANY KIND, EXPRESS OR
IMPLIED, INCLUDING BUT NOT LIMITED TO THE WARRANTIES OF MERCHANTABILITY,
FITNESS FOR A PARTICULAR PURPOSE AND NONINFRINGEMENT. IN NO EVENT SHALL THE
AUTHORS OR COPYRIGHT HOLDERS BE LIABLE FOR ANY CLAIM, DAMAGES OR OTHER
LIABILITY, WHETHER IN AN ACTION OF CONTRACT, TORT OR OTHERWISE, ARISING FROM,
OUT OF OR IN CONNECTION WITH THE SOFTWARE OR THE USE OR OTHER DEALINGS IN
THE SOFTWARE.
*/
