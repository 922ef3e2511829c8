/**
 * What a client knows of the nodes and of the ledger's progress: which nodes are usable, which executor to ask, how
 * long to wait, and the highest height that it has seen. Every reply passes the {@code ResponseVerifier}.
 */
@NullMarked
package granary.client.peer;

import org.jspecify.annotations.NullMarked;
