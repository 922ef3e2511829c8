package granary.gateway.access;

import granary.client.trade.Amounts;
import granary.client.trade.ProofBundle;
import granary.protocol.crypto.HashDomain;
import granary.protocol.keys.Charge;
import granary.protocol.keys.Claim;
import granary.protocol.register.Asset;
import granary.protocol.register.DailyCounters;
import granary.protocol.register.RecordKey;
import granary.protocol.register.RecordProof;
import granary.protocol.transaction.AssetId;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * Turns a token's daily limits into charges on the ledger's counters. A counter is named after the token and the asset
 * alone, so every gateway that has the token charges the same one, and none keeps a total.
 *
 * @param sha256 the token's hash
 * @param byAsset is empty for a token without daily limits
 */
public record DailyLimits(String sha256, Map<AssetId, BigDecimal> byAsset) {
    private static final BigDecimal MOST = BigDecimal.valueOf(Long.MAX_VALUE);

    /** Returns the charges for moving these amounts. Each must be above zero, and have exactly its asset's scale. */
    public List<Charge> chargesFor(Map<AssetId, BigDecimal> amounts) {
        if (byAsset.isEmpty()) {
            return List.of();
        }
        if (amounts.size() > Claim.MAX_CHARGES) {
            throw new NotGrantedException(
                    "a token with daily limits may move at most %d assets at once".formatted(Claim.MAX_CHARGES));
        }
        return new TreeMap<>(amounts)
                .entrySet().stream()
                        .map(each -> chargeFor(each.getKey(), each.getValue()))
                        .toList();
    }

    /** Reads the counters of the token's member, and says for each asset what is used and what is left today. */
    public ArrayNode standing(int member, ProofBundle proofs, Predicate<RecordProof> mayShow) {
        ArrayNode all = JsonNodeFactory.instance.arrayNode();
        byAsset.keySet().stream().sorted().forEach(asset -> describe(all.addObject(), member, asset, proofs, mayShow));
        return all;
    }

    static BigDecimal limitIn(Map<AssetId, BigDecimal> byAsset, AssetId asset) {
        BigDecimal limit = byAsset.get(asset);
        if (limit == null) {
            throw new NotGrantedException(
                    "this token has daily limits, and none for " + asset + ", so it may move none");
        }
        return limit;
    }

    private Charge chargeFor(AssetId asset, BigDecimal amount) {
        if (amount.unscaledValue().bitLength() >= Long.SIZE) {
            throw new NotGrantedException("that is more %s than any daily limit allows".formatted(asset));
        }
        return new Charge(counterOf(asset), amount.unscaledValue().longValueExact(), limitOf(asset, amount.scale()));
    }

    /** An asset that is not defined yet is shown in its limit's own scale. */
    private void describe(
            ObjectNode json, int member, AssetId asset, ProofBundle proofs, Predicate<RecordProof> mayShow) {
        var key = RecordKey.OfCounters.holding(member, counterOf(asset));
        RecordProof proof = proofs.proofOf(key);
        int scale = proofs.proofOf(new RecordKey.OfAsset(asset))
                .record(Asset.class)
                .map(defined -> defined.goods().scale())
                .orElseGet(() -> limitIn(byAsset, asset).scale());
        long ledgerMillis = proof.seal().timeMillis();
        long used =
                DailyCounters.at(ledgerMillis, key, proof.record().orElse(null)).totalOf(counterOf(asset));
        long limit = limitOf(asset, scale);
        json.put("asset", asset.toString())
                .put("limit", Amounts.format(limit, scale))
                .put("used", Amounts.format(used, scale))
                .put("left", Amounts.format(Math.max(0, limit - used), scale))
                .put(
                        "resets",
                        Instant.ofEpochMilli(DailyCounters.resetAfter(ledgerMillis))
                                .toString())
                .put("counter", Long.toString(counterOf(asset)))
                .put("height", proof.seal().height());
        if (mayShow.test(proof)) {
            json.put("proof", Base64.getEncoder().encodeToString(proof.encode()));
        }
    }

    private long limitOf(AssetId asset, int scale) {
        return limitIn(byAsset, asset)
                .movePointRight(scale)
                .setScale(0, RoundingMode.FLOOR)
                .min(MOST)
                .longValueExact();
    }

    private long counterOf(AssetId asset) {
        return HashDomain.LEAF
                .hash(out -> out.text("daily limit").text(sha256).put(asset))
                .word0();
    }
}
