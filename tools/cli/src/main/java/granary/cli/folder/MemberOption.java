package granary.cli.folder;

import granary.client.trade.SafeText;
import granary.protocol.genesis.Member;
import granary.runtime.SetupException;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --member} option, which gives a member by its number or its name. */
public final class MemberOption {
    @Option(
            names = "--member",
            paramLabel = "MEMBER",
            description = "A member's number, from 0, or its name, such as 'Bank 1'.")
    private @Nullable String member;

    public OptionalInt given(LedgerAccess ledger) {
        if (member == null) {
            return OptionalInt.empty();
        }
        OptionalInt known = Member.numberOf(member, ledger.epoch().members());
        return known.isPresent()
                ? known
                : OptionalInt.of(Member.numberOf(member, ledger.newestEpoch().members())
                        .orElseThrow(() -> new SetupException("there is no member %s. They are numbered 0 to %d"
                                .formatted(
                                        SafeText.quoted(String.valueOf(member)),
                                        ledger.epoch().members().size() - 1))));
    }

    /** Returns the given member. In the folder of a member or of its observer, that member is the default. */
    public int orSelf(LedgerAccess ledger) {
        return given(ledger).orElseGet(() -> switch (ledger) {
            case MemberLedgerAccess own ->
                own.owner()
                        .orElseThrow(
                                () -> new SetupException("this observer is no member's. Say which one with --member"));
            case DemoLedgerAccess _ ->
                throw new SetupException("this folder speaks for every member. Say which with --member");
        });
    }
}
