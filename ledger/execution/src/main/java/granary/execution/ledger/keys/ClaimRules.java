package granary.execution.ledger.keys;

import granary.execution.ledger.rules.VerifiedTransaction;
import granary.execution.ledger.rules.WorkingState;
import granary.protocol.chain.BlockHeader;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.MerkleFrontier;
import granary.protocol.genesis.Epoch;
import granary.protocol.keys.Claim;
import granary.protocol.keys.KeyLog;
import granary.protocol.keys.PaymentKey;
import granary.protocol.keys.log.KeyUse;
import granary.protocol.keys.log.PackedUses;
import granary.protocol.port.Parallel;
import granary.protocol.register.KeyLogHead;
import granary.protocol.register.RecordKey;
import granary.protocol.state.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Applies the claims of one block, and collects what they append to the key logs. */
public final class ClaimRules {
    private record Appended(RecordKey.OfKeyLog log, MerkleFrontier before, LayoutWriter uses) {
        KeyLogGrowth hash() {
            return KeyLogGrowth.of(log, before, new PackedUses(Bytes.wrap(uses.toArray())));
        }
    }

    private final BlockHeader header;
    private final WorkingState state;
    private final KeyWindow window;

    /** Has a place for each log of each member, in the order of their numbers. */
    private final @Nullable Appended[] appendedByLog;

    public ClaimRules(BlockHeader header, WorkingState state, KeyWindow window) {
        this.header = header;
        this.state = state;
        this.window = window;
        appendedByLog = new Appended[state.epoch().members().size() * KeyLog.ALL.size()];
        window.forgetAt(header.timeMillis());
    }

    public void prefetch(List<VerifiedTransaction> group) {
        var claims = new ArrayList<Claim>();
        for (VerifiedTransaction transaction : group) {
            if (transaction.claim() != null) {
                claims.add(transaction.claim());
            }
        }
        window.prefetch(claims);
    }

    /**
     * Whether the claim can be judged in this block. An older one would ask about uses that are forgotten, and a later
     * one would vouch for this very block.
     */
    public boolean mayRun(Claim claim) {
        return claim.sinceMillis()
                        >= header.timeMillis() - state.epoch().timing().idWindowMillis()
                && claim.sinceMillis() < header.timeMillis();
    }

    /**
     * Runs the transaction if its keys are free. Whatever its outcome is then, it has used the first key, so one receipt
     * is the final answer for that key.
     */
    public Outcome run(VerifiedTransaction transaction, Claim claim, int position, Supplier<Outcome> operations) {
        Epoch epoch = state.epoch();
        if (!epoch.hasClientKey(claim.member())
                || !claim.memberKey().equals(epoch.members().get(claim.member()).clientKey())) {
            return Outcome.NOT_CLAIMANT;
        }
        var log = new RecordKey.OfKeyLog(claim.member(), claim.log());
        if (window.hasAnySince(log, claim.keys(), claim.sinceMillis())) {
            return Outcome.KEY_TAKEN;
        }
        Outcome outcome = operations.get();
        List<PaymentKey> used =
                outcome == Outcome.SETTLED ? claim.keys() : List.of(claim.keys().getFirst());
        window.add(log, used, header.timeMillis());
        usesOf(log)
                .put(new KeyUse(
                        used,
                        claim.fingerprint(),
                        claim.detail(),
                        transaction.operations().isEmpty(),
                        transaction.key(),
                        outcome,
                        header.height(),
                        position,
                        header.timeMillis()));
        return outcome;
    }

    /** Ends the block, and files the new head of each log that has grown. */
    public List<KeyLogGrowth> close(Parallel parallel) {
        List<Appended> appended =
                Stream.of(appendedByLog).filter(Objects::nonNull).toList();
        var grown = new KeyLogGrowth[appended.size()];
        parallel.forEach(grown.length, log -> grown[log] = appended.get(log).hash());
        for (KeyLogGrowth growth : grown) {
            state.put(growth.head());
        }
        return List.of(grown);
    }

    private LayoutWriter usesOf(RecordKey.OfKeyLog log) {
        int place = log.member() * KeyLog.ALL.size() + log.log().code();
        Appended appended = appendedByLog[place];
        if (appended == null) {
            appended = new Appended(log, KeyLogHead.frontierIn(state.get(log)), new LayoutWriter());
            appendedByLog[place] = appended;
        }
        return appended.uses;
    }
}
