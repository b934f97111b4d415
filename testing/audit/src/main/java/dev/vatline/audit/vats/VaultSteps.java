package dev.vatline.audit.vats;

import dev.vatline.api.Promise;

interface VaultSteps {
    Promise<Integer> send(int position, Vault next);

    Promise<Integer> handOut(Promise<byte[]> array, Vault next, int calls);
}
