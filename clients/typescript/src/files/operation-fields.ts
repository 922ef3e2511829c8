import { instant } from '../codec/instant.ts';
import type { JsonObject } from '../codec/json.ts';
import type { Goods } from '../ledger/asset.ts';
import type { Operation } from '../ledger/operation.ts';

/** What an operation's bytes say, as a receipt file shows it. They do not say a scale, so amounts are in minor units. */
export function operationFields(operation: Operation): JsonObject {
  switch (operation.type) {
    case 'define-asset': {
      const { goods, powers = [], ...rest } = operation;
      return { ...rest, ...goodsFields(goods), ...(powers.length > 0 && { powers: [...powers] }) };
    }
    case 'open-account':
    case 'rekey':
      return { ...operation, keys: operation.keys.keys, threshold: BigInt(operation.keys.threshold) };
    case 'place-hold': {
      const { expiresMillis, ...rest } = operation;
      return expiresMillis === 0n ? rest : { ...rest, expires: instant(expiresMillis) };
    }
    case 'return': {
      const { evidence: _, ...rest } = operation;
      return rest;
    }
    case 'clear':
      return { ...operation, positions: operation.positions.map((position) => ({ ...position })) };
    case 'transfer':
    case 'issue':
    case 'redeem':
    case 'set-status':
    case 'post-hold':
    case 'release-hold':
    case 'set-restricted':
    case 'set-member-consent':
    case 'set-account-consent':
    case 'set-issuer-freeze':
      return operation;
  }
}

function goodsFields(goods: Goods): JsonObject {
  const scale = BigInt(goods.scale);
  if (goods.type === 'currency') return { currency: goods.name, scale };
  const { commodity, grade, measure } = goods;
  return { commodity, grade, crop_year: BigInt(goods.cropYear), measure, scale };
}
