package granary.protocol;

import granary.protocol.chain.OpeningEcho;
import granary.protocol.charter.Amendment;
import granary.protocol.charter.Charter;
import granary.protocol.charter.Ready;
import granary.protocol.charter.SignedAddress;
import granary.protocol.crypto.Ed25519;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Role;
import granary.protocol.genesis.Signed;
import granary.protocol.message.DirectoryContents;
import granary.protocol.message.MembershipMessage;
import granary.protocol.message.MembershipStatus;
import java.util.List;

/** The parts of the sample membership messages. They are well formed, and prove nothing. */
final class MembershipSamples {
    private static final Genesis GENESIS = Samples.genesis("membership", 4, 4, 4);
    private static final Signer KEY = Ed25519.SCHEME.signer(new byte[32]);
    private static final SignedAddress ADDRESS = SignedAddress.sign(GENESIS, KEY, 1, "node.example", 7100);

    static final Amendment AMENDMENT = Amendment.unsigned(
                    new Charter(GENESIS.network(), 1, Hash.ZERO, 9, GENESIS.terms()))
            .signedBy(GENESIS, 0, KEY);
    static final DirectoryContents CONTENTS = new DirectoryContents(List.of(), AMENDMENT, List.of(ADDRESS));
    static final MembershipMessage.Notice NOTICE = new MembershipMessage.Notice(
            1,
            Hash.ZERO,
            true,
            List.of(new Signed<>(new Ready(Hash.ZERO, 5), 2, ADDRESS.signature())),
            new Signed<>(new OpeningEcho(0, Hash.ZERO), 2, ADDRESS.signature()));
    static final MembershipStatus STATUS = new MembershipStatus(
            KEY.publicKey(),
            1,
            2,
            3,
            Role.LEAVER,
            true,
            List.of(MembershipStatus.KnownAmendment.of(AMENDMENT, true)),
            List.of(NodeId.storage(3)),
            "it is catching up");

    private MembershipSamples() {}
}
