package dev.vatline.simulator.bank;

import java.time.Duration;

interface LedgerSteps {
    void fallDue(Duration interval, Account payee, long cents);
}
