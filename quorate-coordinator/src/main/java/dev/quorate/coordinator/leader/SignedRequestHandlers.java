package dev.quorate.coordinator.leader;

import dev.quorate.coordinator.leader.TransactionAuthority.SignedFields;
import dev.quorate.coordinator.leader.home.HomeLeader;
import dev.quorate.coordinator.leader.session.ClientSession;
import dev.quorate.coordinator.leader.session.Request;
import dev.quorate.protocol.wire.AcquireRequest;
import dev.quorate.protocol.wire.AwaitPhaseTwoRequest;
import dev.quorate.protocol.wire.CheckLocksRequest;
import dev.quorate.protocol.wire.DecideRequest;
import dev.quorate.protocol.wire.Status;
import dev.quorate.protocol.wire.VerifySignatureRequest;
import dev.quorate.protocol.wire.VoteRequest;
import java.util.function.BiConsumer;

/** The handlers of the requests that act for a transaction, behind {@link TransactionAuthority}. */
final class SignedRequestHandlers {
  final BiConsumer<ClientSession, AcquireRequest> acquireHandler;
  final BiConsumer<ClientSession, VoteRequest> voteHandler;
  final BiConsumer<ClientSession, DecideRequest> decideHandler;
  final BiConsumer<ClientSession, CheckLocksRequest> lockCheckHandler;
  final BiConsumer<ClientSession, VerifySignatureRequest> signatureCheckHandler;
  final BiConsumer<ClientSession, AwaitPhaseTwoRequest> phaseTwoWaitHandler;

  SignedRequestHandlers(TransactionAuthority authority, HomeLeader home, ResourceLeader resource) {
    acquireHandler =
        authority.requireSignature(
            new SignedFields<>(
                AcquireRequest::getRequestId,
                AcquireRequest::getTransactionId,
                AcquireRequest::getTransactionSignature),
            resource.locks::handleAcquire);
    voteHandler =
        authority.requireSignature(
            new SignedFields<>(
                VoteRequest::getRequestId,
                VoteRequest::getTransactionId,
                VoteRequest::getTransactionSignature),
            resource.votes::handleVote);
    decideHandler =
        authority.requireSignature(
            new SignedFields<>(
                DecideRequest::getRequestId,
                DecideRequest::getTransactionId,
                DecideRequest::getTransactionSignature),
            home::handleDecide);
    BiConsumer<ClientSession, CheckLocksRequest> localCheckHandler = resource.checks::handleCheck;
    BiConsumer<ClientSession, CheckLocksRequest> branchCheckHandler =
        authority.requireSignature(
            new SignedFields<>(
                CheckLocksRequest::getRequestId,
                CheckLocksRequest::getTransactionId,
                CheckLocksRequest::getTransactionSignature),
            localCheckHandler);
    lockCheckHandler =
        (session, check) ->
            (check.getTransactionId() == 0 ? localCheckHandler : branchCheckHandler)
                .accept(session, check);
    phaseTwoWaitHandler =
        authority.requireSignature(
            new SignedFields<>(
                AwaitPhaseTwoRequest::getRequestId,
                AwaitPhaseTwoRequest::getTransactionId,
                AwaitPhaseTwoRequest::getTransactionSignature),
            resource.phaseTwoWaits::handleRequest);
    signatureCheckHandler =
        authority.requireSignature(
            new SignedFields<>(
                VerifySignatureRequest::getRequestId,
                VerifySignatureRequest::getTransactionId,
                VerifySignatureRequest::getTransactionSignature),
            (session, check) -> new Request(session, check.getRequestId()).reply(Status.OK));
  }
}
