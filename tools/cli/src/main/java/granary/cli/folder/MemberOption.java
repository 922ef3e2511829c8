package granary.cli.folder;

import granary.client.trade.SafeText;
import granary.protocol.genesis.Member;
import granary.runtime.SetupException;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;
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
        List<Member> members = ledger.genesis().members();
        return OptionalInt.of(IntStream.range(0, members.size())
                .filter(number -> Integer.toString(number).equals(member)
                        || members.get(number).name().equalsIgnoreCase(member))
                .findFirst()
                .orElseThrow(() -> new SetupException("there is no member %s. They are numbered 0 to %d"
                        .formatted(SafeText.quoted(String.valueOf(member)), members.size() - 1))));
    }

    /** Returns the given member. In a member's own folder, that member is the default. */
    public int orSelf(LedgerAccess ledger) {
        return given(ledger).orElseGet(() -> switch (ledger) {
            case MemberLedgerAccess own -> own.defaultMember();
            case DemoLedgerAccess _ ->
                throw new SetupException("this folder speaks for every member. Say which with --member");
        });
    }
}
