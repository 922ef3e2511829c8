package granary.protocol.verify;

import granary.protocol.crypto.Signature;
import granary.protocol.genesis.Signable;
import granary.protocol.list.AttestedKeys;
import granary.protocol.list.ListAnswer;
import granary.protocol.list.ListPage;
import granary.protocol.list.ListQuery;
import granary.protocol.register.ProvenLeaves;
import granary.protocol.register.RecordKey;
import granary.protocol.state.Seal;
import granary.protocol.statement.AssetFeedPage;
import granary.protocol.statement.EntrySpan;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Checks that lists and assets' feeds are true and complete, under the keys of this verifier's epoch. Which list a page
 * is of, where it begins and how fresh it is, is for the caller to check.
 */
public final class ListVerifier {
    private final CommitteeVerifier executors;
    private final ExecutionVerifier execution;

    ListVerifier(CommitteeVerifier executors, ExecutionVerifier execution) {
        this.executors = executors;
        this.execution = execution;
    }

    /** Checks one executor's signature on an answer, and returns the claim that it signed. */
    public Verdict<Signable> answer(ListQuery query, ListAnswer answer, int executor, Signature signature) {
        Signable claim = query.claim(answer);
        return Verified.unless(executors.one(claim, executor, signature), claim);
    }

    /** Checks that the leaves are in the register, and show what it has under each key. */
    public Verdict<ListPage> records(Verified<Seal> seal, List<AttestedKeys> stretches, ProvenLeaves leaves) {
        boolean proven = leaves.areIn(seal.value().state()) && leaves.answers(ListPage.keysIn(stretches));
        return Verified.unless(proven ? null : Fault.BAD_PROOF, new ListPage(stretches, leaves, seal.value()));
    }

    /** Checks a whole page, such as a gateway gives. */
    public Verdict<ListPage> page(ListPage page) {
        Optional<RecordKey> next =
                Optional.of(page.stretches().getFirst().query().from());
        for (AttestedKeys stretch : page.stretches()) {
            boolean follows = stretch.query().selection().equals(page.selection())
                    && next.equals(Optional.of(stretch.query().from()));
            Fault fault = follows ? faultIn(stretch) : Fault.BAD_PROOF;
            if (fault != null) {
                return new Rejected<>(fault);
            }
            next = stretch.answer().next();
        }
        return switch (execution.presentSeal(page.seal())) {
            case Rejected<Seal>(Fault fault) -> new Rejected<>(fault);
            case Verified<Seal> seal -> records(seal, page.stretches(), page.leaves());
        };
    }

    /** Checks a span under a verified seal of the same state. The span comes back with that seal in place of its own. */
    public Verdict<EntrySpan> span(Verified<Seal> seal, EntrySpan given) {
        EntrySpan span = given.under(seal.value());
        if (!span.isInHistory()) {
            return new Rejected<>(Fault.FALSE_ENTRIES);
        }
        return Verified.unless(span.isFull() ? null : Fault.WITHHELD_ENTRIES, span);
    }

    /** Checks a whole page, such as a gateway gives. */
    public Verdict<AssetFeedPage> assetFeed(AssetFeedPage page) {
        Verdict<EntrySpan> span = switch (execution.presentSeal(page.seal())) {
            case Rejected<Seal>(Fault fault) -> new Rejected<>(fault);
            case Verified<Seal> seal -> span(seal, page.span());
        };
        if (span instanceof Rejected<EntrySpan>(Fault fault)) {
            return new Rejected<>(fault);
        }
        ListQuery asked = page.holders().query();
        ListQuery due = AssetFeedPage.holdersQuery(page.asset(), page.span());
        boolean covers = asked.equals(due.withFloor(Math.max(due.floorHeight(), asked.floorHeight())));
        return Verified.unless(covers ? faultIn(page.holders()) : Fault.WITHHELD_ENTRIES, page);
    }

    private @Nullable Fault faultIn(AttestedKeys stretch) {
        return executors.quorum(stretch.query().claim(stretch.answer()), stretch.executors());
    }
}
