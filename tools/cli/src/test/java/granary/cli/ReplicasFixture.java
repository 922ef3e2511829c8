package granary.cli;

import granary.cli.terminal.ExitCode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

/** Three gateways of one member, beside the network's own, which funds that member's accounts. */
abstract class ReplicasFixture extends GatewayFixture {
    static final int MEMBER = 3;
    static final long FUNDS = 100_000;
    static final String OPERATIONS = "/v1/operations";

    final List<GatewayReplica> replicas = new ArrayList<>();
    Terminal member;
    String spareToken;
    String dailyToken;
    private long nextFunder = 800;

    @BeforeAll
    void startReplicas(@TempDir Path dir) throws IOException {
        member = Terminal.ofMember(dir.resolve("member"), network, MEMBER);
        spareToken = member.offline("gateway token create spare --may sign --unlimited")
                .json(ExitCode.DONE)
                .get("token")
                .asString();
        dailyToken = member.offline("gateway token create daily --may pay --daily UNIT@0=1000 --zone UTC")
                .json(ExitCode.DONE)
                .get("token")
                .asString();
        for (int index = 0; index < 3; index++) {
            replicas.add(new GatewayReplica(member.dir(), dir.resolve("replica-" + index)));
        }
    }

    @AfterAll
    void stopReplicas() {
        replicas.forEach(GatewayReplica::close);
    }

    GatewayCaller replica(int index) {
        return replicas.get(index).caller();
    }

    long fundedAccount() {
        long account = member.run("account open --asset UNIT@0")
                .done()
                .at("/accounts/0")
                .longValue();
        gateway.signed(TRANSFERS, transfer(nextFunder++, account, Long.toString(FUNDS)))
                .ok();
        return account;
    }

    long gain(long account) {
        long height = replicas.stream()
                .mapToLong(each ->
                        each.caller().getWithToken("/health").ok().get("height").longValue())
                .max()
                .orElseThrow();
        return gateway.get("/v1/accounts/" + account + "?floor=" + height)
                        .ok()
                        .get("balance")
                        .asLong()
                - OPENING;
    }
}
