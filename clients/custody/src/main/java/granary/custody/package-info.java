/**
 * Key custody: how members' and accounts' private keys are stored. Every key is named by a file, which
 * {@link granary.custody.KeyFiles} reads: the file holds the key, or holds it encrypted, or says where in an HSM it is.
 *
 * <p>An HSM is trusted to keep a key, and for nothing else. Each call to it runs on a thread of this package and has a
 * deadline, and each signature is verified against the public key in the file before anybody gets it.
 */
@NullMarked
package granary.custody;

import org.jspecify.annotations.NullMarked;
