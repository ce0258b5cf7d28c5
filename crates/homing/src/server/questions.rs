//! Operators' questions for the application.

use tokio::sync::mpsc;

use super::Server;
use super::engine::Engine;

const WAITING_QUESTIONS: usize = 16;

impl Server {
    /// Gives `answer` each [`Request::Ask`](homing_fleet::admin::Request::Ask) from a holder of the
    /// fleet secret. It runs on the task that awaits this, and so holds up no worker. Questions and
    /// answers are authenticated, and not encrypted.
    pub async fn answer_operators(&self, answer: impl Fn(&[u8]) -> Vec<u8>) {
        let (asked, mut questions) = mpsc::channel(WAITING_QUESTIONS);
        for (index, hub) in self.workers.hubs.iter().enumerate() {
            if let Engine::Member(worker) = &mut hub.state.lock().core.engine {
                let asked = asked.clone();
                worker.take_questions(move |question| _ = asked.try_send((index, question)));
            }
        }
        while let Some((index, question)) = questions.recv().await {
            let (hub, answer) = (&self.workers.hubs[index], answer(&question.bytes));
            let mut state = hub.state.lock();
            if let Engine::Member(worker) = &mut state.core.engine {
                worker.answer_question(hub.clock.now(), &question, &answer);
            }
            state.touch();
        }
    }
}
