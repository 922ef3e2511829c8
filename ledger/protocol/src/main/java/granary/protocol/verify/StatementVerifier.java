package granary.protocol.verify;

import granary.protocol.crypto.Hash;
import granary.protocol.register.RecordProof;
import granary.protocol.state.Entry;
import granary.protocol.state.Seal;
import granary.protocol.statement.AccountStatement;
import granary.protocol.statement.EntryChainPage;
import granary.protocol.statement.EntryChainQuery;
import granary.protocol.statement.EntryProof;
import granary.protocol.statement.FeedPage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Checks that feeds and statements are true and complete. Whose they are, and how fresh, is for the caller to check. */
public final class StatementVerifier {
    private final ExecutionVerifier execution;
    private final RegisterVerifier register;

    StatementVerifier(ExecutionVerifier execution, RegisterVerifier register) {
        this.execution = execution;
        this.register = register;
    }

    public Verdict<FeedPage> feed(FeedPage page) {
        return switch (execution.seal(page.seal())) {
            case Rejected<Seal>(Fault fault) -> new Rejected<>(fault);
            case Verified<Seal> seal -> feed(seal, page);
        };
    }

    /**
     * Verifies a page for a caller that already has a verified seal of the same state. The page comes back with that
     * seal in place of its own.
     */
    public Verdict<FeedPage> feed(Verified<Seal> seal, FeedPage page) {
        var book = new RecordProof(page.book().key(), page.book().proven(), seal.value());
        return Verified.unless(
                faultInFeed(seal, page), new FeedPage(page.member(), page.cursor(), page.blocks(), book));
    }

    public Verdict<AccountStatement> statement(AccountStatement statement) {
        var whole = EntryChainQuery.endOf(statement.account(), statement.fromMillis(), statement.toMillis());
        EntryChainPage chain = statement.chain();
        for (RecordProof proof : List.of(statement.accountProof(), statement.assetProof())) {
            if (register.record(proof) instanceof Rejected<RecordProof>(Fault fault)) {
                return new Rejected<>(fault);
            }
        }
        Fault fault = faultInChain(whole, chain);
        if (fault == null && !dated(chain, statement.accountProof().seal()).holds()) {
            fault = Fault.FALSE_ENTRIES;
        }
        boolean reachesEnd =
                chain.later().isPresent() || statement.accountProof().seal().timeMillis() >= statement.toMillis() - 1;
        if (fault == null && (!reachesEnd || whole.after(chain).isPresent())) {
            fault = Fault.WITHHELD_ENTRIES;
        }
        return Verified.unless(fault, statement);
    }

    /** Checks that no entry is dated after the seal from which the chain hangs: the later entry's, or else the account's. */
    public Verdict<EntryChainPage> dated(EntryChainPage chain, Seal ofAccount) {
        long sealedMillis =
                chain.later().map(EntryProof::seal).orElse(ofAccount).timeMillis();
        return Verified.unless(
                chain.entries().stream().anyMatch(entry -> execution.isAnachronism(entry.timeMillis(), sealedMillis))
                        ? Fault.FALSE_ENTRIES
                        : null,
                chain);
    }

    /** Verifies one page of a statement that is being fetched. The query's head must itself be proven. */
    public Verdict<EntryChainPage> page(EntryChainQuery query, EntryChainPage page) {
        Fault fault =
                page.later().filter(later -> execution.isHistoric(later.seal())).isPresent()
                        ? Fault.WRONG_EPOCH
                        : faultInChain(query, page);
        if (fault == null
                && page.entries().size() < EntryChainPage.FULL
                && query.after(page).isPresent()) {
            fault = Fault.WITHHELD_ENTRIES;
        }
        return Verified.unless(fault, page);
    }

    private @Nullable Fault faultInFeed(Verified<Seal> seal, FeedPage page) {
        if (page.size() > FeedPage.FULL
                || !register.records(seal, page.book().proven()).holds()
                || !page.blocks().stream()
                        .allMatch(block -> execution
                                .entries(seal, block.block(), block.entries())
                                .holds())) {
            return Fault.BAD_PROOF;
        }
        long sequence = page.cursor();
        for (Entry entry : page.entries()) {
            if (entry.member() != page.member() || entry.sequence() != sequence++) {
                return Fault.FALSE_ENTRIES;
            }
        }
        return page.size() == FeedPage.length(page.cursor(), page.total()) ? null : Fault.WITHHELD_ENTRIES;
    }

    private @Nullable Fault faultInChain(EntryChainQuery query, EntryChainPage page) {
        Fault inLater = page.later().map(later -> faultInLater(query, later)).orElse(null);
        if (inLater != null) {
            return inLater;
        }
        Hash head = page.later().map(later -> later.entry().previous()).orElse(query.head());
        List<Entry> entries = page.entries();
        if (entries.isEmpty()) {
            return head.equals(Hash.ZERO) ? null : Fault.WITHHELD_ENTRIES;
        }
        for (int i = entries.size() - 1; i >= 0; i--) {
            Entry entry = entries.get(i);
            boolean belongs =
                    entry.timeMillis() < query.toMillis() && (i == 0 || entry.timeMillis() >= query.fromMillis());
            if (!belongs || !entry.hash().equals(head)) {
                return Fault.FALSE_ENTRIES;
            }
            head = entry.previous();
        }
        return null;
    }

    /**
     * Checks that the entry is proven and lies after the period. The caller shows that it is the first such entry, by
     * checking that its predecessor lies before the period's end.
     */
    private @Nullable Fault faultInLater(EntryChainQuery query, EntryProof later) {
        if (!query.isAtEnd()
                || later.entry().account() != query.account()
                || later.entry().timeMillis() < query.toMillis()) {
            return Fault.BAD_PROOF;
        }
        return switch (execution.seal(later.seal())) {
            case Rejected<Seal>(Fault fault) -> fault;
            case Verified<Seal> seal ->
                execution.entries(seal, later.block(), List.of(later.proven())).holds() ? null : Fault.BAD_PROOF;
        };
    }
}
