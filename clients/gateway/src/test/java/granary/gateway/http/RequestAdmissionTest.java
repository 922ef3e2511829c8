package granary.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import granary.gateway.access.AccessLog;
import granary.gateway.access.ApiCaller;
import granary.gateway.access.DiskReserve;
import granary.gateway.access.Permission;
import granary.gateway.access.TokenGrant;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RequestAdmissionTest {
    @Test
    void aSignatureThatTheDiskHasNoRoomForIsRefusedBeforeItIsLogged(@TempDir Path dir) {
        try (var log = new AccessLog(dir, AccessLog.MAX_FILE_BYTES)) {
            var admission = new RequestAdmission(
                    NoTokens.authenticator(dir),
                    new OriginPolicy(Set.of(), Set.of()),
                    new ConnectionTable(1),
                    log,
                    new DiskReserve(() -> 1000),
                    () -> 0);
            var caller = new ApiCaller("payroll", TokenGrant.unlimited(Permission.SIGN));

            assertThatExceptionOfType(ProblemException.class)
                    .isThrownBy(() -> admission.logSignature(caller, Json.object(), 1001, Duration.ofMinutes(1)))
                    .matches(refusal -> refusal.is(Problem.OVER_QUOTA));
        }

        assertThat(dir.resolve("signatures")).doesNotExist();
    }
}
