package granary.protocol.curve;

import granary.protocol.codec.LayoutWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Verifies many Ed25519 signatures at once (batch verification). Each signature's equation is multiplied by its own
 * unpredictable z, and the equations are added:
 *
 * <pre>[8]( sum [z]R + sum [zk]A - [sum zS]B ) = 0</pre>
 *
 * The factor 8 removes every part of small order, so the sum holds whenever each equation does.
 */
public final class BatchEquation {
    /** Longer batches are checked in parts: they would be no cheaper, and would fall out of the processor's cache. */
    private static final int MAX_EQUATIONS = 2560;

    /** A shorter batch uses no {@linkplain RootHints#ofKeys hints for keys}, so a process that checks only votes and seals never makes their table. A disperser needs only a quarter as many. */
    private static final int LEAST_HINTED_KEYS = 128;

    private static final KnownPoint MINUS_BASE = Objects.requireNonNull(KnownPoint.of(Curve.negated(Curve.BASE)));

    private record KeyShare(byte[] key, Scalar weight) {}

    private final Workspace workspace;
    private final Coefficients coefficients;
    private final Scalar baseWeight = new Scalar();
    private final List<KeyShare> shares = new ArrayList<>();

    /**
     * A cache that merges the terms of a repeated key. Keys that collide in a slot only miss a saving, so crafted keys
     * slow nothing.
     */
    private final KeyShare[] recent;

    private BatchEquation(List<SignatureEquation> equations) {
        workspace = Workspace.withRoomFor(3 * equations.size() + 3);
        coefficients = new Coefficients(equations);
        recent = new KeyShare[8 * Integer.highestOneBit(equations.size())];
    }

    /**
     * Whether every R and A is on the curve and every equation holds. Any thread may call this.
     *
     * @param given hints that another process has written, which change no verdict
     * @param found receives a hint for each R, and for each key that this process has not met lately
     */
    public static boolean holds(
            List<SignatureEquation> equations,
            KnownKeys known,
            @Nullable RootHints given,
            @Nullable LayoutWriter found) {
        int parts = Math.ceilDiv(equations.size(), MAX_EQUATIONS);
        for (int part = 0; part < parts; part++) {
            List<SignatureEquation> some = equations.subList((int) ((long) equations.size() * part / parts), (int)
                    ((long) equations.size() * (part + 1) / parts));
            var batch = new BatchEquation(some);
            batch.workspace.terms().writeHintsTo(found);
            batch.addAll(some, given);
            if (!batch.balances(known, given, found == null ? LEAST_HINTED_KEYS : LEAST_HINTED_KEYS / 4)) {
                return false;
            }
        }
        return true;
    }

    private void addAll(List<SignatureEquation> equations, @Nullable RootHints given) {
        // The hints are looked for in a loop of their own, so that its cache misses overlap.
        var hasHint = new boolean[equations.size()];
        for (int i = 0; given != null && i < hasHint.length; i++) {
            hasHint[i] = given.has(equations.get(i).signature());
        }
        for (int i = 0; i < hasHint.length; i++) {
            SignatureEquation equation = equations.get(i);
            Weight z = coefficients.next();
            if (given != null && hasHint[i]) {
                workspace.terms().addHinted(equation.signature(), given, z);
            } else {
                workspace.terms().add(equation.signature(), z);
            }
            long[] limbs = Scalar.limbs(z);
            weightOf(equation.key()).addProduct(limbs, equation.k());
            baseWeight.addProduct(limbs, equation.s());
        }
    }

    private boolean balances(KnownKeys known, @Nullable RootHints given, int leastHintedKeys) {
        SumTerms terms = workspace.terms();
        terms.add(MINUS_BASE, baseWeight.reduced());
        boolean usesHints = shares.size() >= leastHintedKeys;
        @Nullable RootHints[] tables = new RootHints[shares.size()];
        for (int i = 0; usesHints && i < tables.length; i++) {
            tables[i] = RootHints.ofKeys().has(shares.get(i).key()) ? RootHints.ofKeys() : null;
        }
        for (int i = 0; usesHints && given != null && i < tables.length; i++) {
            tables[i] = tables[i] == null && given.has(shares.get(i).key()) ? given : tables[i];
        }
        for (int i = 0; i < tables.length; i++) {
            KeyShare share = shares.get(i);
            Weight weight = share.weight().reduced();
            KnownPoint point = usesHints ? null : known.find(share.key());
            if (point != null) {
                terms.add(point, weight);
            } else if (usesHints) {
                terms.addKey(share.key(), tables[i], weight);
            } else {
                terms.add(share.key(), weight);
            }
        }
        return workspace.vanishes();
    }

    private Scalar weightOf(byte[] key) {
        int slot = (int) LittleEndian.bitsFrom(key, 0) & (recent.length - 1);
        KeyShare share = recent[slot];
        if (share == null || !Arrays.equals(share.key(), key)) {
            share = new KeyShare(key, new Scalar());
            recent[slot] = share;
            shares.add(share);
        }
        return share.weight();
    }
}
