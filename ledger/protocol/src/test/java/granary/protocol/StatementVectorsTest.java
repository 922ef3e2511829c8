package granary.protocol;

import static granary.protocol.StatementSamples.PAST;
import static granary.protocol.StatementSamples.entry;
import static granary.protocol.StatementSamples.feed;
import static granary.protocol.StatementSamples.later;
import static granary.protocol.StatementSamples.statement;
import static granary.protocol.StatementSamples.time;
import static granary.protocol.verify.Fault.BAD_PROOF;
import static granary.protocol.verify.Fault.FALSE_ENTRIES;
import static granary.protocol.verify.Fault.WITHHELD_ENTRIES;
import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.MalformedException;
import granary.protocol.statement.AccountStatement;
import granary.protocol.statement.AccountStatement.Position;
import granary.protocol.statement.EntryProof;
import granary.protocol.statement.FeedPage;
import granary.protocol.verify.Fault;
import granary.protocol.verify.Rejected;
import granary.protocol.verify.StatementVerifier;
import granary.protocol.verify.Verdict;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Feeds and statements, true and false, with the verdict that every client must reach on each. */
class StatementVectorsTest {
    private static final Optional<EntryProof> NONE = Optional.empty();
    private static final long NOW = time(4) + 1;

    private record Case(
            String name, Encodable proof, @Nullable Fault fault) {}

    private static List<Case> cases() {
        return List.of(
                new Case("feed-whole", feed(0, 0, 1, 2, 3, 4, 5), null),
                new Case("feed-resumed", feed(3, 3, 4, 5), null),
                new Case("feed-nothing-new", feed(6), null),
                new Case("feed-entry-dropped", feed(0, 0, 1, 3, 4, 5), FALSE_ENTRIES),
                new Case("feed-entry-repeated", feed(3, 3, 3, 4), FALSE_ENTRIES),
                new Case("feed-start-cut", feed(0, 1, 2, 3, 4, 5), FALSE_ENTRIES),
                new Case("feed-tail-withheld", feed(0, 0, 1, 2, 3, 4), WITHHELD_ENTRIES),
                new Case("feed-all-withheld", feed(5), WITHHELD_ENTRIES),
                new Case("statement-whole", statement(5, 0, NOW, NONE, 0, 1, 2, 5), null),
                new Case("statement-past", PAST, null),
                new Case("statement-quiet-period", statement(5, time(2) + 1, time(3), later(2), 1), null),
                new Case("statement-before-any-entry", statement(1, 0, time(3), later(3)), null),
                new Case("statement-of-a-founding-account", statement(1, 0, NOW, NONE, 3), null),
                new Case("statement-never-used", statement(0, 0, NOW, NONE), null),
                new Case("statement-entry-dropped", statement(5, 0, NOW, NONE, 0, 2, 5), FALSE_ENTRIES),
                new Case("statement-entry-of-another", statement(5, 0, NOW, NONE, 0, 1, 2, 4, 5), FALSE_ENTRIES),
                new Case("statement-end-cut", statement(5, 0, NOW, NONE, 0, 1, 2), FALSE_ENTRIES),
                new Case("statement-start-cut", statement(5, 0, NOW, NONE, 1, 2, 5), WITHHELD_ENTRIES),
                new Case(
                        "statement-start-cut-within-a-block", statement(5, time(3), NOW, NONE, 2, 5), WITHHELD_ENTRIES),
                new Case("statement-emptied", statement(5, 0, NOW, NONE), WITHHELD_ENTRIES),
                new Case("statement-past-its-seal", statement(5, 0, NOW + 1, NONE, 0, 1, 2, 5), WITHHELD_ENTRIES),
                new Case("statement-two-earlier-entries", statement(5, time(3), NOW, NONE, 0, 1, 2, 5), FALSE_ENTRIES),
                new Case("statement-entry-after-period", statement(5, 0, time(3), later(5), 0, 1, 2), FALSE_ENTRIES),
                new Case("statement-later-entry-in-period", statement(5, 0, time(3) + 1, later(5), 0, 1, 2), BAD_PROOF),
                new Case("statement-later-entry-of-another", statement(5, 0, time(3), later(3)), BAD_PROOF));
    }

    @Test
    void eachGetsItsVerdict() {
        for (Case each : cases()) {
            Verdict<?> verdict = verdictOn(each.proof, each.proof.encode());
            assertThat(verdict instanceof Rejected<?>(Fault fault) ? fault : null)
                    .as(each.name)
                    .isEqualTo(each.fault);
        }
    }

    @Test
    void theyAreThePublishedOnes() throws IOException {
        String csv = cases().stream()
                .map(each -> "%s,%s,%s\n"
                        .formatted(
                                each.name,
                                each.fault == null ? "valid" : each.fault,
                                HexFormat.of().formatHex(each.proof.encode())))
                .collect(Collectors.joining("", "name,verdict,hex\n", ""));
        Path published = Path.of("../..", "docs", "vectors", "statements.csv");
        if (Boolean.getBoolean("granary.rewriteVectors")) {
            Files.writeString(published, csv);
        }
        assertThat(published).hasContent(csv);
    }

    /** The period alone is the reader's choice: another that fits the same entries is just as true. */
    @Test
    void noByteCanChangeUnnoticed() {
        for (Encodable proof : List.of(PAST, feed(3, 3, 4, 5))) {
            byte[] bytes = proof.encode();
            for (int at = proof instanceof AccountStatement ? 2 * Long.BYTES : 0; at < bytes.length; at++) {
                bytes[at] ^= 1;
                assertThat(holds(proof, bytes))
                        .as("byte %d of %d", at, bytes.length)
                        .isFalse();
                bytes[at] ^= 1;
            }
        }
    }

    @Test
    void balancesComeFromWhicheverEndIsProven() {
        assertThat(PAST.entries()).containsExactly(entry(1));
        assertThat(PAST.scale()).isEqualTo(2);
        assertBalances(PAST, new Position(0, 0), new Position(50_000, 0));
        assertBalances(
                statement(5, time(3), NOW, NONE, 1, 2, 5), new Position(50_000, 0), new Position(37_650, 12_345));
        assertBalances(statement(1, 0, NOW, NONE, 3), new Position(1000, 0), new Position(750, 0));
        assertBalances(statement(1, time(4), NOW, NONE, 3), new Position(750, 0), new Position(750, 0));
        assertBalances(statement(1, 0, time(3), later(3)), new Position(1000, 0), new Position(1000, 0));
        assertBalances(statement(0, 0, NOW, NONE), new Position(1000, 0), new Position(1000, 0));
    }

    private static void assertBalances(AccountStatement statement, Position opening, Position closing) {
        assertThat(List.of(statement.opening(), statement.closing())).containsExactly(opening, closing);
    }

    private static boolean holds(Encodable like, byte[] bytes) {
        try {
            return verdictOn(like, bytes).holds();
        } catch (MalformedException e) {
            return false;
        }
    }

    private static Verdict<?> verdictOn(Encodable like, byte[] bytes) {
        StatementVerifier verifier = Samples.VERIFIER.statements();
        return like instanceof FeedPage
                ? verifier.feed(LayoutReader.decode(bytes, FeedPage::read))
                : verifier.statement(LayoutReader.decode(bytes, AccountStatement::read));
    }
}
