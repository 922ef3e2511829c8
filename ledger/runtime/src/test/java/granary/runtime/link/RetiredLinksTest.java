package granary.runtime.link;

import static granary.runtime.Loopback.await;
import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.chain.Block;
import granary.protocol.chain.Handover;
import granary.protocol.chain.OpeningEcho;
import granary.protocol.chain.Reservations;
import granary.protocol.chain.Vote;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.charter.Amendment;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.Signature;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Seat;
import granary.protocol.genesis.Signable;
import granary.protocol.genesis.Terms;
import granary.protocol.membership.Directory;
import granary.protocol.message.MembershipMessage.DirectoryPage;
import granary.protocol.message.MembershipMessage.DirectoryRequest;
import granary.protocol.message.MembershipMessage.Notice;
import granary.protocol.message.Message;
import granary.protocol.message.StorageMessage;
import granary.protocol.verify.Verifier;
import granary.protocol.wire.Wire;
import granary.runtime.DirectorySource;
import granary.runtime.Loopback;
import granary.runtime.Probe;
import granary.runtime.disk.DataFolder;
import granary.testkit.Slow;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What the thief of a whole retired committee's keys can make a node do. Times are only bounded from below. */
class RetiredLinksTest extends LinksFixture {
    private static final int RETIRED = PeerQuota.MAX_CONNECTIONS + 1;

    private Verifier verifier;
    private Probe store;

    /** Epoch 1 seats many executors, epoch 2 makes leavers of them, and epoch 3 retires those. */
    @BeforeEach
    void retireACommittee() {
        verifier = net.identity(STORE).verifier();
        enact(executors("retired", RETIRED), index -> Loopback.key(NodeId.execution(index)));
        enact(executors("present", 4), index -> Loopback.key("retired" + index));
        enact(executors("present", 4), index -> Loopback.key("present" + index));
        store = net.start(
                        net.identity(STORE),
                        DirectorySource.of(Directory.of(verifier)),
                        net.dataDir(STORE),
                        DataFolder::open)
                .nextIncarnation();
    }

    @Test
    void aRetiredKeyGetsOnlyTheDirectoryAndIsReadTenTimesASecond() throws Exception {
        try (Socket link = bareLink(Loopback.key("retired0"))) {
            long beganNanos = System.nanoTime();
            for (int frame = 0; frame < 10; frame++) {
                send(link, new StorageMessage.PieceRequest(Hash.ZERO, 0));
            }

            assertThat(fetchDirectory(link).contents().handovers()).isEqualTo(verifier.handovers());
            assertThat(Duration.ofNanos(System.nanoTime() - beganNanos)).isGreaterThanOrEqualTo(Duration.ofSeconds(1));
            assertThat(store.received).isEmpty();
            assertThat(store.connected).isEmpty();
        }
    }

    @Test
    void aFrameLongerThanAPageOfTheDirectoryEndsItsLink() throws Exception {
        try (Socket link = bareLink(Loopback.key("retired0"))) {
            new DataOutputStream(link.getOutputStream()).writeInt(DirectoryPage.MAX_BYTES + 1);

            awaitEnd(link);
            assertThat(net.metric(STORE, "dropped_links")).isOne();
        }
    }

    @Test
    void allRetiredKeysShareOneMembersConnectionsAndKeepNoMemberOut() throws Exception {
        var links = new ArrayList<Socket>();
        try {
            for (int index = 0; index < RETIRED - 1; index++) {
                links.add(bareLink(Loopback.key("retired" + index)));
                assertThat(next(links.getLast())).isInstanceOf(Notice.class);
            }
            links.add(bareLink(Loopback.key("retired" + (RETIRED - 1))));

            assertThat(awaitEnd(links.getLast())).isEmpty();
            Probe member = net.client(DirectorySource.of(Directory.of(verifier)), Loopback.member(0), STORE);
            assertThat(member.nextConnected()).isEqualTo(STORE);
        } finally {
            for (Socket link : links) {
                link.close();
            }
        }
    }

    @Test
    @Slow(seconds = 35)
    void itsLinkIsClosedAfterHalfAMinuteThoughItIsInUse() throws Exception {
        try (Socket link = bareLink(Loopback.key("retired0"))) {
            fetchDirectory(link);

            assertThat(awaitEnd(link)).isNotEmpty().allMatch(Notice.class::isInstance);
        }
    }

    private DirectoryPage fetchDirectory(Socket link) throws IOException {
        send(link, new DirectoryRequest(0, verifier.at(0).opening().digest()));
        while (true) {
            if (next(link) instanceof DirectoryPage page) {
                return page;
            }
        }
    }

    private void send(Socket link, Message message) throws IOException {
        byte[] frame = Wire.encode(message, verifier.epoch().number());
        var out = new DataOutputStream(link.getOutputStream());
        out.writeInt(frame.length);
        out.write(frame);
    }

    private static Message next(Socket link) throws IOException {
        var in = new DataInputStream(link.getInputStream());
        return Wire.decode(in.readNBytes(in.readInt()));
    }

    /** Returns what came before the node closed the link. */
    private static List<Message> awaitEnd(Socket link) {
        var heard = new ArrayList<Message>();
        await(() -> {
            try {
                heard.add(next(link));
                return false;
            } catch (IOException e) {
                return !(e instanceof SocketTimeoutException);
            }
        });
        return heard;
    }

    private Terms executors(String name, int count) {
        return net.genesis
                .terms()
                .withCommittee(new Committee(
                        Layer.EXECUTION,
                        IntStream.range(0, count)
                                .mapToObj(index ->
                                        new Seat(0, Loopback.key(name + index).publicKey()))
                                .toList()));
    }

    private void enact(Terms terms, IntFunction<Signer> presentExecutors) {
        Epoch epoch = verifier.epoch();
        Amendment amendment = Amendment.unsigned(verifier.charters().draft(terms, Long.MAX_VALUE))
                .signedBy(epoch, 0, Loopback.member(0))
                .signedBy(epoch, 1, Loopback.member(1));
        Block opening =
                Block.openingAfter(verifier.opening(), epoch.start().timeMillis() + 1, amendment, Reservations.FULL);
        Vote vote = Vote.toFinalize(epoch.openingView() + 1, opening.header().digest());
        var handover = new Handover(
                opening,
                new VoteCertificate(
                        vote, signed(vote, epoch.ordering(), index -> Loopback.key(NodeId.ordering(index)))),
                signed(OpeningEcho.of(opening.header()), epoch.execution(), presentExecutors));
        verifier = verifier.after(List.of(handover)).orThrow().value();
    }

    private CommitteeSignatures signed(Signable statement, Committee committee, IntFunction<Signer> keys) {
        var signatures = new TreeMap<Integer, Signature>();
        IntStream.range(0, committee.size())
                .forEach(index -> signatures.put(
                        index, keys.apply(index).sign(verifier.epoch().bytesToSign(statement))));
        return CommitteeSignatures.of(signatures);
    }
}
