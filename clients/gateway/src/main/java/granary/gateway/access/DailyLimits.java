package granary.gateway.access;

import granary.backoffice.time.TimeZones;
import granary.client.trade.Amounts;
import granary.client.trade.ProofBundle;
import granary.protocol.crypto.HashDomain;
import granary.protocol.genesis.Timing;
import granary.protocol.keys.Charge;
import granary.protocol.keys.ChargeDay;
import granary.protocol.keys.Claim;
import granary.protocol.register.Asset;
import granary.protocol.register.DailyCounters;
import granary.protocol.register.RecordKey;
import granary.protocol.register.RecordProof;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.TransactionId;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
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
public record DailyLimits(String sha256, Map<AssetId, BigDecimal> byAsset, ZoneId zone, Timing timing) {
    private static final BigDecimal MOST = BigDecimal.valueOf(Long.MAX_VALUE);

    public static DailyLimits of(String sha256, TokenGrant grant, Timing timing) {
        return new DailyLimits(sha256, grant.daily(), grant.zone(), timing);
    }

    /** Returns the day in the token's zone that includes that time. It is shorter or longer when the clocks change. */
    public ChargeDay dayOf(long timeMillis) {
        LocalDate date = TimeZones.timeAt(timeMillis, zone).toLocalDate();
        // Where clocks go back across midnight, the old date returns for a while after the new day has begun.
        if (startOf(date.plusDays(1)) <= timeMillis) {
            date = date.plusDays(1);
        }
        return new ChargeDay(Math.max(0, startOf(date)), startOf(date.plusDays(1)));
    }

    /**
     * Returns the charges for moving these amounts by a transaction with that id. Each must be above zero, and have
     * exactly its asset's scale. Their day is the one in which the id's window opens, so no clock has a say in it.
     */
    public List<Charge> chargesFor(Map<AssetId, BigDecimal> amounts, TransactionId id) {
        if (byAsset.isEmpty()) {
            return List.of();
        }
        if (amounts.size() > Claim.MAX_CHARGES) {
            throw new NotGrantedException(
                    "a token with daily limits may move at most %d assets at once".formatted(Claim.MAX_CHARGES));
        }
        ChargeDay day = dayOf(Math.max(0, id.opensMillis(timing)));
        return new TreeMap<>(amounts)
                .entrySet().stream()
                        .map(each -> chargeFor(each.getKey(), each.getValue(), day))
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

    private long startOf(LocalDate date) {
        return TimeZones.instantOf(date.atStartOfDay(), zone).toEpochMilli();
    }

    private Charge chargeFor(AssetId asset, BigDecimal amount, ChargeDay day) {
        if (amount.unscaledValue().bitLength() >= Long.SIZE) {
            throw new NotGrantedException("that is more %s than any daily limit allows".formatted(asset));
        }
        return new Charge(
                counterOf(asset), amount.unscaledValue().longValueExact(), limitOf(asset, amount.scale()), day);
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
        DailyCounters.Counter counter = DailyCounters.at(
                        ledgerMillis, key, proof.record().orElse(null))
                .on(dayOf(ledgerMillis), counterOf(asset));
        long used = counter.total();
        long limit = limitOf(asset, scale);
        json.put("asset", asset.toString())
                .put("limit", Amounts.format(limit, scale))
                .put("used", Amounts.format(used, scale))
                .put("left", Amounts.format(Math.max(0, limit - used), scale))
                .put(
                        "resets",
                        Instant.ofEpochMilli(dayOf(counter.endsMillis() - 1).endsMillis())
                                .toString())
                .put("zone", zone.getId())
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
