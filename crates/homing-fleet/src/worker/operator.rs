//! A worker's answers to an operator.

use std::iter::from_fn;
use std::net::SocketAddr;

use homing_quic::Time;

use super::Worker;
use crate::Event;
use crate::admin::{Request, Response, Status};
use crate::message::{Body, Message, Stamp};
use crate::node::Contact;

/// A fresh [`Request::Ask`] from a holder of the fleet secret.
#[derive(Debug)]
pub struct Question {
    pub bytes: Vec<u8>,
    from: SocketAddr,
    stamp: Stamp,
}

impl Worker {
    /// Has each question given to `pass_on`, which must not block. One that it drops is asked again.
    pub fn take_questions(&mut self, pass_on: impl Fn(Question) + Send + 'static) {
        self.control.pass_question = Some(Box::new(pass_on));
    }

    /// Sends the application's answer, which is cut off at 300 kB.
    pub fn answer_question(&mut self, now: Time, question: &Question, answer: &[u8]) {
        // A sibling must not send these, since the operator listens to one port.
        let mut heartbeat = self.heartbeat();
        let datagrams = Vec::from_iter(Response::parts(answer).map(|part| {
            (heartbeat.node).seal(now, question.from, question.stamp, Body::Response(part))
        }));
        drop(heartbeat);
        (datagrams.into_iter()).for_each(|it| self.queue(question.from, it));
    }

    /// Replaces [`Self::receive`] once the worker has stopped. It takes only an operator's request, so the
    /// fleet hears nothing after the goodbye.
    pub fn receive_when_stopped(&mut self, now: Time, from: SocketAddr, datagram: &[u8]) {
        let message = self.heartbeat().node.open(now, datagram);
        if let Some(message) = message.filter(|it| it.from.is_none())
            && let Body::Request(request) = &message.body
        {
            self.answer(now, from, &message, request.clone());
            let answers = Vec::from_iter(from_fn(|| self.heartbeat().node.poll_transmit()));
            (answers.into_iter()).for_each(|(to, datagram)| self.queue(to, datagram));
        }
    }

    pub(super) fn answer(
        &mut self,
        now: Time,
        from: SocketAddr,
        message: &Message,
        request: Request,
    ) {
        let (address, report, stamp) = (self.config.address, self.report(), message.stamp);
        let node = &mut self.heartbeat().node;
        node.address = address;
        if !node.admit(now, from, message, &mut Contact::default()) {
            return;
        }
        let response = match request {
            Request::Status => Response::Status(Status {
                address,
                report,
                epoch_age_secs: node.epoch.age_secs(now),
                rotation_waits: None,
                has_just_started: false,
            }),
            Request::Drain => {
                node.emit(Event::DrainRequested);
                Response::Draining
            }
            Request::Version => Response::version(),
            Request::Ask(bytes) => match &self.control.pass_question {
                Some(pass_on) => return pass_on(Question { bytes, from, stamp }),
                None => Response::NoApplication,
            },
            Request::Nodes { .. } | Request::Rotate { .. } | Request::Goodbye { .. } => {
                Response::NotABalancer
            }
        };
        node.send(now, from, stamp, Body::Response(response));
    }
}
