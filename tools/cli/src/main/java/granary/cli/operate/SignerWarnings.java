package granary.cli.operate;

import granary.cli.terminal.CommonOptions;
import granary.member.ceremony.KeyRotation;
import granary.member.ceremony.MemberFolder;
import granary.protocol.charter.Charter;
import granary.protocol.crypto.PublicKey;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Terms;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What a charter says in a member's name that the member's folder does not bear out. A drafter could put a key of its own there. */
record SignerWarnings(List<String> warnings) {
    /** For a signer with a governance key of its own, who may be unable to unlock the folder's. */
    static final SignerWarnings NONE = new SignerWarnings(List.of());

    static SignerWarnings of(Path dir, Epoch present, Charter charter) {
        if (!MemberFolder.exists(dir)) {
            return NONE;
        }
        MemberFolder folder = MemberFolder.open(dir);
        int self = present.clients().getOrDefault(folder.memberKey().publicKey(), -1);
        if (!present.hasClientKey(self)) {
            return NONE;
        }
        Terms next = charter.terms();
        PublicKey clientKey = next.members().get(self).clientKey();
        Stream<String> aboutKey = clientKey.equals(folder.memberKey().publicKey())
                        || new KeyRotation(folder).leadsTo(clientKey)
                ? Stream.empty()
                : Stream.of("it takes away your client key, and gives you none that was made in " + folder.dir());
        Stream<String> aboutNodes = next.newcomersSince(present.terms()).stream()
                .filter(node -> next.seat(node).member() == self
                        && !folder.hasNodeKey(next.seat(node).key()))
                .map(node -> "the newcomer for %s is said to be yours, but its key was not made in %s"
                        .formatted(node, folder.dir()));
        return new SignerWarnings(Stream.concat(aboutKey, aboutNodes).toList());
    }

    void print(CommonOptions common, Map<String, Object> json, String before, String after) {
        json.put("warnings", warnings);
        common.print(
                json,
                warnings.stream()
                        .map(warning -> "\nWARNING: " + warning + ".")
                        .collect(Collectors.joining("", before, after)));
    }
}
