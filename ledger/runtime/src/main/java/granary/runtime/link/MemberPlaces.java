package granary.runtime.link;

import java.security.cert.Certificate;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * Chooses which of a member's links gives way to a new one, once the member has all the connections that it may. A program
 * that runs and has only a few links never loses one. A process's links are known by their certificate.
 */
final class MemberPlaces {
    /** How long a link may be silent, or leave a ping unanswered, and still keep its place. */
    private static final long SAFE_SILENCE_MILLIS = 10_000;

    /** A gateway has up to half as many at one node. */
    static final int SAFE_LINKS_OF_A_PROCESS = 8;

    private MemberPlaces() {}

    /** Also pings the links that are silent, so that a dead one gives way when the newcomer tries again. */
    static Optional<Link> toGiveUp(List<Link> links, Certificate newcomersCertificate) {
        List<Link> silent = links.stream()
                .filter(link -> link.silence().toMillis() > SAFE_SILENCE_MILLIS)
                .toList();
        silent.forEach(Link::ping);
        // Whoever relays a connection can keep it open after its client has gone, but cannot speak on it.
        return silent.stream()
                .filter(link -> !link.hasSignals() || link.unansweredMillis() >= SAFE_SILENCE_MILLIS)
                .max(Comparator.comparing(Link::silence))
                .or(() -> newestOfLargestProcess(links, newcomersCertificate));
    }

    private static Optional<Link> newestOfLargestProcess(List<Link> links, Certificate newcomersCertificate) {
        Map<Certificate, List<Link>> byProcess = links.stream().collect(Collectors.groupingBy(Link::certificate));
        List<Link> most = Collections.max(byProcess.values(), Comparator.comparingInt(List::size));
        int newcomers = byProcess.getOrDefault(newcomersCertificate, List.of()).size() + 1;
        return most.size() > Math.max(SAFE_LINKS_OF_A_PROCESS, newcomers)
                ? most.stream().min(Comparator.comparing(Link::age))
                : Optional.empty();
    }
}
